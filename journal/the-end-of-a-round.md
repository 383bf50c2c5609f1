# The end of a round

**Problem.** A round of lookups is wound up after a minute, so that a killed submitter loses no more. [At full size on slow machines](where-the-time-goes.md#the-second-table) the job took six rounds,
and a worker read 826 MB for 316. Promise 3 forbids the plain cure, which is to read for the next round while this one drains.

## On one machine

This is the model with 16 workers, in real time. To have five ends in two minutes, the round's time was set to 15 s, or to an hour for the floor. The input has 305 MB a worker.
*Told* has links of 80 Mbit/s. *Slower* has the same links, but the job is told 200, as the one on the machines was told more than it got.
Every run was verified. They are single runs, three or four at a time on four cores, and *slower* varies widely.

| | Told: seconds | MB read | Slower: seconds | MB read |
|---|--:|--:|--:|--:|
| Before | 113, 116 | 566, 562 | 200, 145, 170, 173 | 1,201, 864, 1,008, 1,012 |
| A rank goes on where it stopped, and keeps the whole pieces that it has fetched | 109, 106 | 500, 468 | 122 | 638 |
| That, and a piece that was cut off | 105 | 461 | 144, 116 | 739, 543 |
| That, and second copies of buckets instead | 110 | 446 | 126, 120 | 614, 557 |
| **All of them** | 104, 101 | 426, 389 | 113, 96, 101, 207 | 522, 443, 425, 983 |
| One round | 91 | 440 | 140, 144, 137 | 776, 801, 775 |

The run of 207 s spent 139 in its first round, before anything could be kept. **An end no longer costs any bytes of input,** and about 2.3 s where it cost 4.7.

With the real minute, on slower links, in single runs:

| Links, Mbit/s | Before: seconds | MB read | Now: seconds | MB read | One round: seconds |
|---|--:|--:|--:|--:|--:|
| 30, as told | 287, 281 | 574, 550 | 252 | 439 | 251 |
| 40, where 100 were told | 232 | 654 | 192 | 466 | |

## Three things were thrown away

| What | Now | Why it is safe |
|---|---|---|
| Up to three waves of input, fetched for morsels that were never begun | The worker keeps the bytes by file, version and offset. The next round's fetches copy what they can | They are bytes of a pinned version, and were asked for by the round that had those rows. The next round may cut its waves as it likes |
| Which rank had which rows. The rests were merged and divided again, so one rank that had sealed nothing moved the edges of its neighbours | If most ranks were stopped, each gets the split that begins where it was | Any division is right. If only a few have rows left, those were late, and others get their rows as before |
| Second copies of buckets | They stay in the spare room through rounds that only look up, and give way to any new copy of their set | They pass the test that a rank's own buckets do, in every round, and any round that fills the set drops them |

**We had blamed only the first.** But a worker on the machines made 226 reads, and its pieces of input need about 35. The rest is what 16 second copies would take in each of six rounds.
That is a guess from counts: we have no trace of that job's reads.

A trace showed why whole pieces were not enough. Where the downlink is the limit, a worker is never ahead: at the end it has no finished piece, and half of one that is coming.

The kept bytes are in no reservation. For a moment a worker may so hold twice its room for input, at the start of a round, when it has no waves and no output.

## What surprised us

**On links that are slower than told, one round is worse than five.** Nearly every owner is found late during the build, and each later wave then asks twice: 52,000 second requests, against 875 on links as told.
A new round forgets who was late. So we did not carry that memory over, as we had meant to.

## Options not taken

| Option | Why not |
|---|---|
| Read ahead only what the worker's pace will use before the clock ends | There is no pace before the first seal, which on the machines came after 60 s. A guess that is too low idles the link, and kept bytes need no guess |
| Go on downloading while the round drains | Those bytes could only be for the next round, which is promise 3 |
| Smaller waves towards the end, so that all drain together | Each wave asks every rank. On the machines one call in a hundred took 45 s, so a wave's time hardly depends on its size |
| Log seals without ending the round | It would remove the rest, but needs another format of the log, and another unit for promise 2 |

## What is left

From the wind-up until the next round's first answers, one direction of each link is idle: about half a wave's time for the last parts to go up, and one lookup. The answers of waves that were not begun are asked for again.

## Short lives have another cause

We expected the same cause behind [a job of ten lifetimes](../docs/benchmarks.md#short-lives). But there each round has new workers, so nothing can be kept, and nothing is read ahead.
With these changes it took 254 s, for 261 before. A trace of a life of 16.5 s shows one wave of one row group, with nothing beside it:

| Step | Seconds |
|---|--:|
| The handover | 0.5 |
| Loading the buckets, and reading the keys | 1.8 |
| Asking | 0.8 |
| Reading the other columns, and encoding | 4.7 |
| The upload, which is one part | 4.3 |
| Saving the match flags, and stopping | 0.6 |

The last 3.8 s of the life are not used. On a link of 2 MB/s, S3's least part takes 2.6 s to read the rows for and 2.6 s to send, so a life has room for few seals, and a round that is planned a little too long loses all.
The aim of 1.3 leaves 3.8 s of a life for all that is not steady work, and the handover, the buckets, the first answers and the margin at the end take about that. We changed nothing there.
