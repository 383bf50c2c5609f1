# Where the time goes at full size

**The question, written before the machines were borrowed.** The main job has not run on 1,000 workers in real time since seals and dealing came. How long does it take beside
what the hardware allows, with and without deaths, and against 0.1.0? Is the rest work, the tail, or waiting? One machine cannot tell: the job has 316 GB of input, and the model
gives each worker a sixty-fourth of its bytes.

`bench/where REPORT` prints these tables. Workers divide their own time in `internal/spent`, and `bench/machines` samples each machine's `/proc` once a second.
[Eight of the runs](../bench/results/where-the-time-goes.json) are on file.

## The first table

6,000M x 900M rows on 1,000 workers of 3 GiB, at 2311a02c, verified. One run, on 126 virtual machines of 8 cores, which also ran the store. One of them had the coordinator and the store's metadata.

**It took 117.1 s. The limit is 56 s, so 2.1 times that.** The limit is 316 GB of input, 323 of output and 125 of exchange, each crossing the network once, at the 13.5 GB/s that plain TCP carried between these
machines just before. A worker of the model exchanges 125 MB. The workers' CPU needs 16 s of the 1,000 cores.

A worker read 426 MB for 316, wrote 408 for 323, and sent 287 for 125: it exchanged 148, and 94% of that took two hops. **So the job moved 1,120 GB for 764, which alone takes 83 s.**

| Phase, by the job's clock, s | Half | 90% | Last |
|---|--:|--:|--:|
| Has a worker | 0.4 | 0.5 | 0.6 |
| Has its routes | 3.3 | 3.8 | 5.2 |
| Has built its buckets | 15.1 | 18.3 | 79.5, a replacement |
| Has the last answers | 53.1 | 60.0 | 60.3 |
| Has written its last output of round 1 | 68.9 | 73.4 | 79.6 |
| Round 2, for the last tenth of the rows, is opened | | | 82.6 |
| Has stopped in round 2 | 95.1 | 95.1 | 95.1 |
| 3,008 files are published | | | 107.0 |
| The job's state is removed | | | 117.1 |

| Single requests, s | Count | Typical | Slowest 1% | Slowest |
|---|--:|--:|--:|--:|
| A part of the output | 24,170 | 2.0 | 15 | 56 |
| A read | 66,513 | 0.41 | 9.4 | 36 |
| Any other request to the store | 7,622 | 1.6 | 15 | 15 |
| A call to another worker | 20,678,244 | 0.41 | 15 | 36 |

| Up to the 90%, at 73 s | |
|---|---|
| A worker, by the first that is under way | Uploading 54%, waiting for peers 35%, downloading 4%, other requests 1%, only computing 0%, no step 6%. It kept 0.18 of a core busy |
| A machine's cores | Lockstep 19%, the store 9%, the virtual network and the kernel 24%, waiting for the disk 0%, idle 48% |
| Its network | 111 MB/s, where plain TCP had 108 |
| Its disk | Busy 1% of the time |
| The coordinator's machine | Idle 15%, and for 55% of the time some thread lacked a core |

| Seconds | A machine sends, MB/s | What happens |
|---|--:|---|
| 0 to 18 | 108 | The build, and reading ahead. No output yet |
| 18 to 54 | 141 | All at once. The network is the limit |
| 54 to 81 | 44 | **At 60 s the round's clock winds it up,** with nine tenths done. Nobody may begin a morsel while the last parts go up, for 20 s |
| 81 to 99 | 48 | Round 2 |
| 99 to 117 | 1 | Publishing and tidying, at the pace of the store's one server of metadata |

**Why the last were last.** They waited for a slower machine, as a part of the store. The last ten to write were on eight machines of usual speed, and used the usual CPU. They waited for single parts, and had an upload under way for 54 to 66 s where the median rank had 44.
The store left some parts unanswered for 30 s. [SeaweedFS must not be sent a part twice](../docs/store.md), so 74 sound workers failed for a lost upload and were replaced, with their buckets and match flags.
One machine had no idle core, since its host took half of their time. It held a 126th of every file, so it is the likely cause, though the store's logs do not say.
Seven of its own workers were among the 74. Its eight ranks were also late in answering, which cost 29,000 of 395,000 second requests. The others were spread over all ranks: a full network makes somebody late all the time. 3,278 deals moved 14% of the rows.

So up to 54 s the network was busy, with half as many bytes again as it needs. The other 63 s were mostly waiting.

**A wrong guess: that twice the machines would carry twice the bytes.** We took 126 and not 64, so that links held to 100 Mbit/s would leave them room. Each carried 108 MB/s where 64 had carried 220, and a third of the cores' busy time was stolen by their hosts.
They share about 14 GB/s however many they are. We gave them back after this one run.

## Ten workers, and tables far beyond their memory

**The question, written before the machines were borrowed.** A new AWS account may run 10 functions of 3 GB. How near to its links' limit is a join of 1,500M x 450M rows on those? With its spills it needs 260 GB of disk, which one machine of ours does not have.

At 188b17d9 it took **463 s, where the uplinks need 209** for 88 GB of spills and 75 of output. One run, with links of 625 Mbit/s and the store on 17 machines that had room to spare.
A worker had an upload under way for 70% of the time, waited for peers for 11% and for downloads for 8%, and kept 0.56 of a core busy. There was no tail: the last rank ended a round 0.2 s after the median one.

| | Seconds | Its uplink needs | Why |
|---|--:|--:|---|
| Spilling, in 17 rounds | 180 | 113 | A round has 512 MiB, and begins with only downloads and ends with only uploads |
| 12 parts, each sampled and built | 104 | 0 | A part's rows are read from a spool, exchanged, and saved once more, 18 GB in all |
| The same parts, looked up | 173 | 96 | Keys and answers are exchanged, although the spill had already divided the rows by key |
| Publishing and tidying | 6 | 0 | |

**That run was not verified:** `verify` refused, since 16 workers of 3 GiB have no room for 450M keys. It now takes several rounds if it must, each with a part of the keys.

Nobody is slow or late. The plan sends 21 GB from each worker for 16, and stops 53 times.

At 19352c57, spill rounds have 2 GiB, a part is one round, and parts are cut by rank. That took 524 s and was verified, but on machines of half the speed, so only the counts compare.

| | Rounds | Spilled, GB | Written | Read | Exchanged | Reads | Peak memory, GB |
|---|--:|--:|--:|--:|--:|--:|--:|
| 188b17d9 | 53 | 88 | 181 | 183 | 30 | 163,000 | 1.6 |
| 19352c57 | 17 | 76 | 163 | 215 | 20 | 817,000 | 2.5 |

For those reads, cutting by rank was taken out again in 6ca460c8. What remains has not been timed on machines. The check took 700 s on 16 workers.

## After the first changes

**The question, written before the machines were borrowed.** Does the job now end in one round, with no worker replaced? And do [shortcuts](one-hop.md), which would save 139 GB, hold on 1,000 workers in real time?

The answer was no, twice. These were 64 machines of 8 cores that carried 9.5 GB/s, so a worker had about a third of the 200 Mbit/s that it was told. The store's metadata had a machine of its own. Neither run was verified.

**On the grid it took 161 s, where the limit was 79.** At 60 s, 27% of the rows were done, although 850 GB had moved. A full network makes everything late, and we answered that with second copies.

| Beyond the least | | Since then |
|---|--:|---|
| Each worker's buckets, 40 MB in one request, were sent about three times. It is a worker's first large write, so nothing had taught it that the store was slow | 88 GB | It is not hedged until the worker is through with its rows, since nobody waits for it before |
| 873,000 requests went to second servers, which loaded buckets for them, and reads were hedged | About 130 GB | Askers double their patience when many ranks are late |
| The round's clock. What had been read ahead was dropped at 60 s, and read again | About 150 GB | |

**The price of the minute** was about 30 s here: those bytes, and 31 s in which the network ran at half of its rate. It bounds what a killed submitter loses. Eleven workers were still replaced for a part that got an error.

**With shortcuts, no row of the larger table was done after 116 s,** when we stopped it. From 28 s on, the rendezvous had 17,000 messages a second, pairs turned to the store, and the cores were 80% idle.
The machines' virtual network cards dropped 1 to 5% of all packets that they were ever given, so they may have begun it. But it did not recover.

## The second table

**The question, written with the one above:** what does the job take after these changes, and against 0.1.0? It ran once at a70430f5 on 65 machines of 8 cores, and was verified. They were the worst that we have had.
Their hosts took 18% of their cores' time, and 62% of one machine's. In one look of 2 s, 16 of them were dropping packets, and that one dropped three in four.

**It took 426 s. The limit is 108 s, so 3.9 times that.** Plain TCP carried 6.9 GB/s. A worker read 826 MB for 316, wrote 387 for 324, and sent 335 for 125. The workers' CPU needs 74 s of the 504 cores.

| Phase, by the job's clock, s | Half | 90% | Last |
|---|--:|--:|--:|
| Has a worker | 0.4 | 0.6 | 0.6 |
| Has its routes | 4.6 | 5.9 | 17.9 |
| Has built its buckets | 46.7 | 48.2 | 52.7 |
| Has written its last output of round 1, which did a fourteenth of the rows | 60.3 | 67.3 | 88.7 |
| Has stopped in round 2 | 158.6 | 158.7 | 160.0 |
| In round 3 | 231.0 | 231.1 | 238.5 |
| In round 4 | 303.7 | 303.7 | 309.2 |
| In round 5 | 372.9 | 372.9 | 373.2 |
| In round 6 | 399.9 | 399.9 | 400.0 |
| The files are published | | | 417.0 |
| The job's state is removed | | | 426.0 |

| Single requests, s | Count | Typical | Slowest 1% | Slowest |
|---|--:|--:|--:|--:|
| A part of the output | 23,436 | 1.0 | 29 | 56 |
| A read | 225,864 | 0.21 | 29 | 70 |
| Any other request to the store | 13,670 | 0.04 | 2.0 | 23 |
| A call to another worker | 40,474,382 | 0.41 | 45 | 56 |

| | |
|---|---|
| A worker, up to the 90% of round 1 | Uploading 16%, waiting for peers 71%, downloading 5%, only computing or without orders 2%, no step 6%. It kept 0.11 of a core busy |
| The median worker, over the whole job | Uploading 18%, waiting for peers 41%, downloading 21%, only computing or without orders 15%, no step 6% |
| A machine's cores, up to that 90% | Lockstep 24%, the store 6%, the virtual network and the kernel 12%, stolen 18%, waiting for the disk 0%, idle 41% |
| Its network and its disk | 88 MB/s where plain TCP had 109, and busy 1% of the time |

**Why the last were last: a slower machine.** All ten that were last to encode their rows were on the starved one, and eight of the last ten to build were on it or on one other. Typical requests were quick, and one in a hundred took 30 to 45 s.
A wave needs an answer from every rank and a build needs a piece from every rank, so each of them meets that hundredth. Every worker's files had chunks on that machine too, of which the store keeps one copy, so a second try of a read fared no better.

**0.1.0 took 350 s on the same machines, just afterwards. So we are at 1.22 of it, where the aim was 0.75.** That is one run each, and the hosts took 14% of the cores' time in its run. It was not verified, but had the same number of rows.
It replaced 424 workers and wrote 606 GB, and still ended sooner. Its first round lasted 175 s, and four rounds in all did the rows. There was no time left for more turns, or for a run with injected deaths.

**What the changes gained, by counts.** Second tries resent 16 MB a worker, where they had resent 89. Requests to second servers rose from 0.9 to 2.0 million, in a job that was 2.6 times as long.

## Shortcuts again

**The question, written before the machines were borrowed.** Do shortcuts hold on 1,000 workers, now that they give way to the grid? A tenth of the rows should show that, with 8 workers to a machine.

They no longer collapse, but they gained nothing here. These are one verified run each of 600M x 90M rows at 0b890cb6, on 127 machines, most with 4 cores. Nobody was replaced.

| | Plain TCP before, GB/s | Seconds | The median rank has built | A worker sent, MB | The workers' CPU, s |
|---|--:|--:|--:|--:|--:|
| Shortcuts | 8.0 | 54.8 | 17.6 | 21 | 5,243 |
| The grid | 13.6 | 29.4 | 8.6 | 27 | 2,678 |

Each took about four times its limit, and the network changed between them, so the seconds do not settle it. But with shortcuts the workers moved next to nothing from 8 to 18 s, and 43% of the exchange still took two hops.

## The third table

**The question, written before the machines were borrowed.** Workers now [keep what they have read](the-end-of-a-round.md) when a round ends, and leave a slow corner sooner. What does the main job take after that, clean and with deaths, and against 0.1.0 on the same machines?
If the budget allows: do shortcuts that are punched only while rows move gain anything on 1,000 workers?

These are single runs of bacee96a, in this order. Of 69 machines of 8 cores we left out the four whose hosts took most of their time, from 21 to 52%. The others lost 6% during the runs, and the worst of them a third.
Workers were told 200 Mbit/s as before, and had under half of that.

| | Seconds | Rounds | Replaced | A worker read, MB | Wrote | The workers' CPU, s | The machines sent, GB | Verified |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| Clean | **148.4** | 2 | 1 | 427 | 371 | 20,100 | 1,115 | Yes |
| 0.1.0 | 157.0 | 3 | 242 | 565 | 507 | 29,800 | 1,427 | No |
| Ten silent deaths at 74 s, and a worker with a tenth of its CPU | 160.9 | 3 | 13 | 428 | 375 | 21,200 | 1,126 | No: the budget ended during the check |

All three had 5,400,020,528 rows. **We are at 0.95 of 0.1.0, where the aim was 0.75.** With one run each, that is no proven gain in time. The deaths fell on the end of a round, where they may cost less or more than elsewhere. Shortcuts were not run.

**The limit is 61 s, so the job took 2.4 times that.** That is the 752 GB which must cross the network, at the 12.4 GB/s which the job itself held for 10 s.
The probe of plain TCP is no guide this time. With 32 streams it had not ended after 20 s, and with 8 it carried 5.8 GB/s just after the job. The workers' CPU needs 40 s of the 504 cores.

| Phase, by the job's clock, s | Half | 90% | Last |
|---|--:|--:|--:|
| Has a worker | 0.3 | 0.4 | 0.6 |
| Has its routes | 3.4 | 4.0 | 7.3 |
| Has built its buckets | 27.7 | 30.2 | 31.8 |
| Has the last answers of round 1 | 56.5 | 59.5 | 60.2 |
| Has written its last output of round 1 | 61.8 | 68.1 | 73.1 |
| Has stopped in round 2 | 132.9 | 132.9 | 132.9 |
| 2,425 files are published | | | 138.5 |
| The job's state is removed | | | 148.4 |

| Single requests, s | Count | Typical | Slowest 1% | Slowest |
|---|--:|--:|--:|--:|
| A part of the output | 17,200 | 2.5 | 29 | 45 |
| A read | 99,799 | 0.81 | 18 | 70 |
| Any other request to the store | 3,812 | 0.09 | 1.3 | 4.8 |
| A call to another worker | 23,375,474 | 0.65 | 29 | 36 |

| Up to the 90%, at 68 s | |
|---|---|
| A worker, by the first that is under way | Uploading 36%, waiting for peers 52%, downloading 4%, only computing or without orders 2%, no step 6%. It kept 0.14 of a core busy |
| A machine's cores | Lockstep 30%, the store 10%, the virtual network and the kernel 17%, stolen 8%, waiting for the disk 0%, idle 35% |
| Its network and its disk | 137 MB/s, and busy 2% of the time |

| Seconds | All machines send, GB/s | What happens |
|---|--:|---|
| 0 to 20 | 9.9 | The build, and reading ahead |
| 20 to 40 | 4.7 | **The build's tail.** Nobody can look up a row, and all have read as far ahead as they may |
| 40 to 70 | 10.5 | Rows |
| 70 to 85 | 2.6 | **The end of round 1,** and the start of round 2 |
| 85 to 130 | 9.6 | Rows |
| 130 to 148 | 2.6 | The last parts, publishing and tidying |

The machines' samples begin about 4 s before the job's clock. 0.1.0 held 12 GB/s from 10 to 65 s without a gap, but wasted more of it.

**Why the last were last.** Eight of the last ten to build were on two of the three most starved machines, and every rank needs a piece from each of theirs.
The last ten to write were on nine usual machines, with the usual CPU and bytes. They had an upload under way for 61 to 84 s where the median rank had 56, so they waited for the store.

**What the changes gained, by counts,** against the second table's run, which had worse machines and six rounds. A worker made 118 reads for 312, and read 427 MB for 826. Requests to second servers fell from 2.0 million to 0.5. The first table's run also had two rounds, and read 426 MB.

## What stands in the way

| | The measurement |
|---|---|
| **Half as many bytes again as the job needs** | 1,115 GB for 752, which alone take 90 s of the 148. Second hops are 144 GB, reads beyond the input 111, and writes beyond the output 48 |
| **Rounds of a minute, when a job needs several.** Each ends with a wait for the last parts, and the next begins with no upload under way | The network ran at a quarter of its rate for 15 s. Saving the seals in the log without stopping anybody would bound a submitter's loss as well, but a round would no longer be the unit that is saved |
| **A machine that is slow, but not dead.** Its 16 workers stay makers, owners and corners, and we do not know that they share a machine | The build took 15, 21, 47 and 28 s in the four jobs. In the last, the network ran at under half of its rate for 20 s |
| **The end,** with one server for the store's metadata | Publishing took 5 s, and tidying 10 |
| **Two hops.** Shortcuts would save an eighth of the bytes | They collapsed at full size. [Since they were changed](one-hop.md) they hold at a tenth of it, with no gain |
| **These machines.** They pass about 12,000 packets a second each, differ by a factor of two from hour to hour, and are the store too | No run here says what functions and S3 would do. [The model](the-model.md) is nearer to that |
| **200,000 files** take a read for each footer before they take one for their rows | [88 s, where the store's limit demands 36](many-files.md). We did not run that again |

## A takeover among 4,000

The run with 40 deaths and a killed coordinator had not ended after 125 s. Nobody reached the new coordinator in its first 3 s, so it launched 3,985 more workers.
Only 476 of the old ones were adopted before they gave up, after 30 s, and the rendezvous, on the same machine, then had 1.3 million messages. Among 2,000 the same faults cost 4.5 s.
We think that machine's network was swamped: each worker dials the coordinator and both relays five times a second, and never more slowly. Since 367f6ef4, workers space their dials by the number of ranks, and the coordinator waits longer for them. [That ran later](four-thousand-ranks.md#the-takeover-again).
