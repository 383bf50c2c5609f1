# Measuring the redesign on many machines

## The questions, before the first cluster

1. Does the full job finish on the new engine? It has not run since 159cb22, and one machine can hold only a sixtieth of it.
2. Who deletes the chunks that [a vacuum lost](bugs/seaweedfs-lost-files-at-a-vacuum.md)? It showed on 64 machines, and not on one or five.
3. Did the change to the listing take 2.5 s off the scale model?

All three need 1,000 workers, and so 64 machines. Five rehearse the scripts first.

| At 835bd5d0, one run each | Seconds | |
|---|--:|---|
| The scale model with the burst | 20.1 | b816a44 took 18.1. 5.6 s passed before the round opened, against 3.7 |
| The full job | 136.2 | Verified, with nobody replaced. Plain TCP gave the median machine only 154 MB/s |

The full job showed two things that no smaller run had.

- **123 ranks discarded their output when 99.8% of all rows were done,** and three leftover rounds took 18 s. A rank's progress counted the bytes that it had sent, resent parts too.
  With a tenth resent it seemed to be through ten seconds early, and then to stall. The client now counts resent bytes apart.
- **The build ended at 32 s,** though 98% of its rows were read at 6 s. A few build files were late, while all other ranks downloaded 250 GB ahead.

`gen` took 210 s with its recheck, and the scratch copies left the store without room for another bucket, so b816a44's full job did not run. `bench/machines` now generates without it.

## The question before the second cluster

Do the changes for [1,000 ranks](the-tail-of-a-thousand.md) and the count of resent bytes end the leftover rounds, and how does the full job stand against b816a44 on the same machines?
There is still time to act on the answer.

These machines were slower still: plain TCP gave the median one 114 to 142 MB/s, and the slowest 70. None of these runs was verified.

| In this order | Seconds | |
|---|--:|---|
| The scale model, b816a44 | 32.1 | 20.9 on earlier machines, so here even the model is held by the network |
| The scale model, with the changes | 33.5 | |
| The full job, with the changes | 220.0 | One of the store's gateways was killed for its memory in mid-job. The first round took 140 s |
| The full job, b816a44 | failed | That gateway was still dead, which we had not noticed |
| The full job, with the two changes below | about 340 | With that gateway dead, and then a second. We gave the machines back as it began to publish |

So the comparison failed, but the accident showed two collapses.

**Leftover rounds fed on themselves.** 114 ranks left the first round, rightly. Others had to load their buckets, which made more ranks late: 256 were away in the next round, and then 473.
The last round joined 2 million rows in 26 s, and read 130 GB in 300,000 requests. Each rank had compared its wait with the model's cost of another round, half a second.
Now a rank in a leftover round takes another to last as long as this one has. In the last run 60, 106 and 122 were away, with twice the damage.

**Every bucket was loaded several times over.** That is our reading of the 166 GB that the first round read beyond the tables, for a build table of about 38 GB; hedged reads are in that too. Each of a thousand askers judges lateness alone, and any one of them had a second server load the bucket.
A quorum of askers would leave a lone asker stuck. So each asker's request now draws a wait of up to 10 ms for each rank beyond 64, and the first to run out begins the load. If all ask, that is at once.
The last run cannot show what this gains, since its first round was spent on the build.

**Not mended:** with a machine cut off from the store from the start, that build took 140 s, and the round was then done again. We did not find out why a tenth of the build rows were late, when only a sixtieth of the ranks were cut off.

## An independent review

By its code, a server's hesitation cannot hold up lookups of its own buckets. It waits without the lock, before it takes an answerer, and only for a timer. A batch is answered in order, but has only requests to owners.

Four lookups of 10 million rows in 1.5 million ran on versitygw, once each and at the same time on one machine. Each had 100 workers, and was verified. The first three had links of 100 Mbit/s.

| Faults | Seconds | Rounds |
|---|--:|--:|
| A silent death, a freeze, and a link of 1 Mbit/s | 21.0 | 2 |
| Three such links. Then, as the leftover round opened, a freeze and two links of 300 kbit/s | 37.3 | 3 |
| Two workers' packets to the store are dropped once the first worker has its mesh | 13.0 | 2 |
| The store refuses two workers' connections from their start | 11.2 | 2 |

In the second, the leftover round took 16 s, against the first round's 13. The frozen worker was replaced after 9 s, and both slow ones were found late.

The last two did not show the long build: only 200,000 rows and 32 buckets were given out again. Its cause stays unknown. These runs say little about the waits themselves, which are at most 0.36 s for 100 ranks and 9.4 s for 1,000.
A lone asker can meet that wait twice at a server, in `hesitate` and in `awaitTurn`.

## The questions before the last clusters

On 17 machines: how do the join and a query of three joins stand against Spark, Daft, b816a44 and the baseline? On five: is the answer exact when whole machines are cut off, paused and lose power?
On 64: what do the scale model and the full job take on the final code, in turns with b816a44?

[The figures](#the-figures-against-b816a44-and-the-goals) are below. What they taught:

- **The redesign made faults cheap, and a clean run no faster.** On the slice, on 17 machines and at full size it is level with b816a44. An earlier 0.88 on the slice came from that version's slow turns: three turns cannot tell 10%.
- **The cascade did not return** in the first full job, which had one leftover round, of 19 s. But 1.1 billion rows were given out again, and it moved 1,337 GB where b816a44 moved 1,031, on nearly twice the CPU.
  A rank that leaves loses all of its round. To keep the waves that it has finished is the next thing to try.
- **Every clean run of the scale model has a leftover round,** of 1 to 2 s. The changes that ended those on 256 ranks did not on 1,000.
- Daft's query ran twice, and so did each side of the full job, for lack of time. The scale model's faults did not run on b816a44, and Spark's query was not tried with a merge join.

On five machines, eight workers of 128 MiB ran nine jobs in a row: a full join, and a grouped and sorted query that spills. Meanwhile a machine was cut off, one was paused, one lost power,
one was cut off one way, and the machine with the store and the coordinator was paused. All nine succeeded at the first call, and matched DuckDB.

## What the full test runs found

The fifth run passed, in 557 s. Each of the four before it failed one test.

| Test | Cause | Done |
|---|---|---|
| `TestMovingRowsAllocatesOnlyTheFrame` | The race detector makes pools drop buffers. With that seed it failed 86 times of 300, and never without the detector | The same bound, on a mean of 300 runs |
| `TestOthersFinishTheRowsOfADeadWorker` | [A data race](bugs/a-reader-began-as-its-round-ended.md) | Fixed |
| `queued-data-starves-the-control-connection.py`, an expected failure | Its bug had not shown after 90 s, and its bytes alone take 72 s, so it could not tell | Its job now has 170 s. 24 of 24 runs then showed the bug. Nobody else has checked this change |
| `TestAThrottledWorkerIsSlowAndCanStillBeFrozenFromOutside` | Probably that the lab looks for a pending stop and then wakes the process, in two steps. 24 other labs were running | **Nothing.** It may fail again |

## The figures against b816a44 and the goals

These are of 021c6009. b816a44 was the fastest earlier version, and does not keep a table's order, spill or run SQL. The slice:

| Side | Seconds | b816a44 | Ratio of medians | Goal | Requests a worker |
|---|---|---|--:|--:|--:|
| `flat` | 10.6, 10.6, 10.9 | 12.5, 10.5, 10.4 | 1.01 | 0.72 | 36 |
| `burst`: with Lambda's burst of 300 MiB | 9.0, 9.8, 9.3 | 9.2, 9.1, 8.8 | 1.03 | 0.62 | 41 |
| `2GiB`: with that memory and its CPU | 11.2, 11.6, 12.4 | 11.8, 12.1, 11.4 | 0.98 | 0.75 | 36 |
| `any-order` | 9.7, 10.0, 10.7 | | | | 36 |
| `recheck`: with `--recheck always` | 12.6, 13.4, 13.1 | | | | 43 |

**The goals for time are missed,** as are those of 35 requests and of 1.5 s for the recheck. A worker writes 369 MB, or 316 with `--any-order`; b816a44 writes 320.
The uplink alone needs 6.4 s, and [the journal](last-seconds-of-the-slice.md) names the other seconds.

The medians of the faults' table that missed their goals were those of slow links: one that is slow early added 4.0 s for a goal of 3, three added 6.5 for 5, and four added 6.7 early and 8.1 late for 5.
Half way through the slice (`slice-faults`), a slow link adds 1.4 s and a death 1.2. For b816a44 they add 3.2 and 4.5.

On 17 machines, b816a44 took 17.1, 13.7 and 20.2 s for the join, and the [baseline](baseline.md) 28.5.
The join took 1.14, 1.45 and 1.35 times its bytes over plain TCP's rate, where the goal is 1.25. It is no faster than b816a44, within the noise.
The query takes 0.56 of Spark's time, where the goal is a third.

On 64 machines:

| Seconds | Lockstep | b816a44 | Ratio of medians | Goal |
|---|---|---|--:|--:|
| [The scale model](past-runs-on-machines.md#the-scale-model) | 25.3, 25.6, 24.8 | 21.6, 22.9, 27.4 | 1.10 | 0.7 |
| With the burst | 21.7, 19.2, 18.9 | 22.2, 20.3, 19.4 | 0.94 | 0.7 |
| With ten late deaths and a slow link | 27.6, 28.1, 27.6 | | | |
| The full job, 6,000M x 900M rows, on workers of 3 GiB | 124.2, 120.7 | 116.7, 123.7 | 1.02 | Under 1 |

**The ratios miss their goals.** The faults add 2.3 s, within the goal of 3, but every clean run needed a leftover round too.

In the full job Lockstep replaced 0 and 1 workers, and b816a44 65 and 69. Ours took 0.89 and 1.15 times its bytes over the median machine's plain TCP, where the goal is 1.25.
That flatters us, since the bytes include work that was done twice.

We projected 10 s for 1,000 functions if they were as fast as the slice's 16, and 19 to 25 s if all of the scale model's growth was ours. [The model](the-model.md) has since put it between those.
