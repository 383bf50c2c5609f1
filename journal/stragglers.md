# Ask a worker what it gets, not how far it has come

This rule has since been replaced by [one that asks who is waited for](who-is-waited-for.md).

Times are under the model of AWS, with no spare place in the quota. Those from traces were taken on a shared machine
with a load of 35 to 1,000, so read their ratios.

## The problem

One worker with a tenth of the CPU made a job 3.3 times as long, and one with a tenth of the link 3.9 times. The main
job is now one round of about 8 s, and a replacement does all of it again. To stay within 5 s of a clean run, with a
cold start of up to 2 s, a slow worker has to be found in a second or two.

Progress cannot do that. For the first third of the round everybody waits for the slowest, so all ranks look alike,
and later a rank that is behind may only have more rows. So each heartbeat carries what the worker *got* of the CPU
and of its link, and whether it wanted more. [protocol.md](../docs/protocol.md#who-is-too-slow) has the rule.

## Signals for the CPU

We recorded every worker's samples and replayed them through each candidate. The first column is how long it took to
notice a worker held to 0.2 cores among 8, on a machine so busy that the others got 0.3 a thread. The second is how
many of 1,000 sound workers on 32 cores it called slow, before asking whether a replacement pays.

| Rate | Found after | False alarms |
|---|--:|--:|
| Cores used; limited if timers are late | 1.2 s, and a sound worker too | 30 |
| Cores used; limited if timers are late or threads queue | 1.2 s | 94 |
| Share of the time that runnable threads ran | 2.8 s | 154 |
| That, less the lateness that queueing does not explain | 3.2 s | 107 |
| That, less all lateness | 1.6 s | 471 |
| Cores used, plus 0.03 | 1.2 s | 0 |
| **Share, less all lateness, plus 0.03** | 2.4 s | 0 |

We had expected the median to make a crowded machine safe. It does not: where each worker gets 0.02 cores, some get
a tenth of that for seconds, and the first version replaced three. Adding 0.03 to every rate ends that, whatever the signal.

Cores used is the quicker of the last two, but on a busy machine a rank that is left with one thread's work gets a fifth of
what its peers got with five. That is skew, so we took the share. Late timers are needed because the kernel does not
count a stopped process as waiting. Stops of 90 ms in 100 were found in 2 s. For stops of 900 ms, three samples took
3 s, so two that cover 1.1 s now do.

**The gauge is not free.** Timing wake-ups took 2.2 ms a heartbeat on our virtual machine, and reading `/proc` and the
sockets 1 ms. That is nothing on Lambda, but 8 cores for 1,000 workers on one machine. Beyond eight workers to a core
they do not time wake-ups, and sample every eighth heartbeat.

## Signals for the link

A connection to a slow worker is slow at both ends, so one connection proves nothing. In a trace with one link at a
tenth of its rate, its owner saw losses on 3 to 21 connections in each sample, and a peer that waited for it on one.

- **Several strained connections** finds a slow link and a lossy one within three or four heartbeats.
- **The control connection** is the one whose other end is sound, so it counts alone. Our first limit for its round
  trip, 15 ms, took every delayed acknowledgement for a queue.
- **Time with unacknowledged data**, alone, would be true of any chatty connection. It needs a queue as well.
- **A worker that hardly runs** strains its link in bursts, which gave one false alarm among 1,000. Ignoring the link whenever
  the CPU was a limit hid slow links on a busy machine for 3 s or more. It is ignored below a twentieth of a core.
- **Both directions added up** put a sound worker that only uploads at 0.51 of its peers. The rate is the busier direction's.

**Capacities go stale.** In the fault run `links-too-slow-to-answer-on` every link drops to 1 Mbit/s at once. It passed, and then
failed: one worker had three strained connections for 1.2 s, while most had fewer and kept their old capacity. Their
rates gave them away. Peers that wait for one slow link share its bytes, and so move far less than it does; these moved as much.
Now a link is compared with the median's present rate in that case.

**Loss can show late.** In one run, a lossy worker held the mesh up for 3.8 s, with too few packets to judge by.
In others its parallel downloads ran at half the speed or more for the first 1.5 s, and it was found 3 to 4 s into the round.
The share of segments sent again might tell sooner; we have not tried it.

**Loss that begins late is not handled well.** With 20% loss from the fifth second, 16 uploads together kept up 60 to
90 MB/s for three seconds. Then the last few sat in the kernel's back-off, too few to count, and the job took 30 s for 12.
Letting evidence fade more slowly over such samples kept the suspicion alive in a replay. But by then a replacement
would have finished no sooner, and two lost heartbeats could have cost an idle worker its rank, so we left it out.

## What it costs now

`bench/run straggler` on a quiet machine, two runs of each, before the last changes to the link's rate:

| | Clean | A tenth of the CPU | A tenth of the link | 20% loss |
|---|--:|--:|--:|--:|
| Seconds | 14.6, 11.5 | 15.7, 16.2 | 15.3, 16.8 | 16.6, 16.2 |

**A sample has a resolution.** With the shuffle plan the same run still lost a healthy worker, about one time in four. A log of the
samples showed rates in steps of 150 kB/s, one burst to a heartbeat, and the victim with three in a row near zero while it waited to
retransmit. Adding that much to every rate, as for the CPU, would also hide a link of 2 Mbit/s among ones of 5. So it is a floor instead.
The price is that no link is found slow while its peers move under 2.6 Mbit/s.

**Samples come late.** That left 2 failures in 38 runs. When the links turned slow, most heartbeats waited a second behind data, and
the one worker whose heartbeats got through was compared with what the others had moved before. Now a link is not judged while the
median worker's last sample is overdue. That is the third repair of this comparison. If it needs a fourth, samples should
carry their times, and be compared period by period.

Four clean runs on 1,000 workers, two of them under the model, replaced nobody.

The medians are 2.9 to 3.4 s over the clean one, but against the faster clean run two of six are over 5 s. The cost is 1.2 to
1.6 s of evidence, the cold start, and whatever the worker had done. An evicted worker exits as soon as it hears,
without waiting for its step: 0.1 s with a tenth of the CPU, and up to 0.7 s with loss.

A backup that races the slow worker would lose less on a wrong guess, but it needs a spare place, and could do
little before it held the rank. We did not build it.

## Deaths, and one round against several

A silent death cost the part of the round that had passed, 2.5 s to be sure of it, and then a cold start. The
coordinator now launches the replacement after 0.8 s without an acknowledgement. If that comes too soon it is turned away,
and the next launch gets its warm process. In a trace, the new worker held the rank 2.5 s after the kill, had its links
20 ms later, and its peers' first replay after 10 ms more. The rest is its own round, 7.6 s, which its link bounds.
The 2.5 s stay, since a worker whose NAT has dropped its connection needs them.

`bench/run late-rounds` on a quiet machine, one run of each:

| Probe rounds | Clean | A silent death late in the longest round | A tenth of the link from the fourth second |
|---|--:|--:|--:|
| 1 | 11.5 | 19.0 | 17.5 |
| 2 | 14.3 | 19.5 | 19.2 |
| 3 | 14.2 | not run | not run |

Before the early launch, the death in one round took 21.2 and 19.9 s. Two rounds make a fault cheaper, 5 s for 6 to 7.5, but
only by paying the difference on every night. One round was the faster in all three columns, so it stays. A worker
that turns slow after the third second or so then costs more than 5 s, however soon it is found.

`bench/run deaths` kills one of 200 workers every second. Some rank is then nearly always killed just before it would
finish, so a round takes twice its time, and a cold start, and 1.5 s to load the partition. The clean run took 43.7 s, and
the other was cut off at 90 s with 68 of 69 million rows done. On the busy machine it took 97 s. So the aim of 2.1 times is
met narrowly or not at all. One kill in seven was found by the timeout and not at once, we think because the full link lost its FIN.
[Slow links](slow-links.md) has what made both runs faster since, and another guess at those kills.

On a quiet machine, three turns then gave 1.91, 2.13 and 2.50 times the clean run's 32 s. The ratio of the medians is 1.99: narrowly indeed.

Not built: a replacement could match rows before it recomputes sends that its peers already have. By its bytes that would
save about a second, but collectives would have to run out of order.

## Two false alarms on real machines

A clean run of 256 workers on 16 congested test machines replaced two workers for their links. One was judged after 1.3 s, while links
were being punched: among that many, one will look slow for three heartbeats. The time that it takes now grows by a quarter with each doubling
from 16 workers. The other had stalled for a few seconds after 36 s of work, all of which was done again. The rule had taken a speed near zero to
last for ever. A replacement may now cost at most six times what the worker has lost so far. Eight more such runs replaced nobody.

## Loss, from the share of segments that it takes

On 17 test machines, 20% loss from the start was found only after 7.4 s, and from the sixth second never: the job took 28 s for 17. The lossy worker kept up half
of its peers' rate or more for seconds, and it is the last segment of each transfer that then waits. We recorded every sample of seven runs, and replayed three signs of loss.

| A sample is lossy if | Loss from the start, found at | From 6.4 s | Sound workers called lossy, of 256 on congested machines |
|---|--:|--:|--:|
| (the rate alone, as before) | 7.4 s | never | |
| 12% of its segments were sent again | 3.4 | 8.0 | 252 |
| And 12% came out of order | 3.4 | 8.4 | 0, though some for a sample |
| **And half of its connections had losses** | 3.4 | 8.4 | 0 |

The first would have seemed right in the lab. On congested machines a quarter of all segments are sent again, one to a connection, when acknowledgements are merely late.
A link that loses packets in one direction only is still found by its rate alone.

## Many slow workers are congestion

At full size, on 64 test machines, we recorded the samples of five runs and replaced nobody. The rule would have replaced 2, 0, 81, 1 and 10 sound workers,
nearly all for their links, in the first seconds. We had meant to lengthen the time of evidence again. The replay showed something simpler: at nearly every
false alarm, 6 to 23% of all workers looked slow in the same moment, and at the four true ones only one or two workers did. So no sample counts while more than
a twentieth look slow. That leaves 0, 0, 16, 0 and 0, and the 16 were the workers of one machine, which ended another run 8 s after all but one of the others. The true stragglers are found
as soon as before, or 0.4 s later. The price: if a tenth of the workers really are slow, none of them is replaced.
