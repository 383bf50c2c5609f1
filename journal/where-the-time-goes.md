# Where the time goes at full size

**The question, written before the machines were borrowed.** The main job has not run on 1,000 workers in real time since seals and dealing came. How long does it take beside
what the hardware allows, with and without deaths, and against 0.1.0? Is the rest work, the tail, or waiting? One machine cannot tell: the job has 316 GB of input, and the model
gives each worker a sixty-fourth of its bytes.

`bench/where REPORT` prints these tables. Workers divide their own time in `internal/spent`, and `bench/machines` samples each machine's `/proc` once a second.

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
