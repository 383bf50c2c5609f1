# The main job's seconds, and what is left

We traced [the model](the-model.md) and the slice: every request at the store, and the links and the cores ten times a second. Unless it says otherwise, a figure of the model is one verified run on four cores
of a busy machine. S3's stalls move a job's time by a second, so changes are judged by when half of the ranks have written their own share, counted from the last worker's start.

## With the burst

At 8aa6ff3f the job took 8.2 s. [Refused parts](paced-writes.md#every-large-write-takes-its-turn) were the largest piece. The next was the build: all ranks waited 0.6 s for the last worker's file, on one connection.
Its footer was refused meanwhile, since a file of 68 MB took two requests and a worker made 22 reads for 5 files.
So a round's first run now has three connections if the link can fill them, and a later one may have 96 MiB.

Each change was then undone by itself. A difference under 0.2 s may be noise.

| | Half have written, s | Nine in ten | Parts refused | The job |
|---|--:|--:|--:|--:|
| Before any | 4.09 | 4.93 | 93 | 8.2 |
| **All** | 3.07, 2.83 | 3.17, 3.05 | 0 | 6.9, 7.1 |
| A large wave is two parts again | 3.53 | 3.71 | 0 | 6.8 |
| Seven waves | 3.20 | 3.40 | 0 | 7.7 |
| One connection for the build's file | 3.06 | 3.27 | 0 | 7.5 |
| Three lanes, and patient hedges | 3.05 | 3.37 | 0 | 7.0 |
| No turns | 2.95 | 3.11 | 0 | 6.2, with no stall |
| The upload is created with its first part | 2.83 | 3.11 | 0 | 8.0 |

The last two showed no gain in their one run. Five sealed parts keep their own interval, and whether a fourth write falls into one of the store's seconds depends on when the job starts.
We take turns to be why two parts a wave, or seven waves, were not refused either. The early upload is kept by calculation alone.

That last run showed something else. Its stalled part was hedged 1.4 s late. By our reading of the trace, a part that began slowly and then rushed into buffers had looked overdue, and its hedge
had spent the tokens while it only waited for its turn. Buffered bytes now count from when they were sent, and a hedge that never left costs nothing. Both are shown on a fake clock, and were not timed in the model.

`auto` took Snappy on a fast link, and in two of three runs of the slice with the burst. The first was by design, since the link was not the limit. But the parts are, so saved bytes now count at the link's steady rate.
For the second we blame a column that some samples take for prose, which made all of the output count as prose. Only such columns do now.
On `fast` all this gives 6.6 s for 8.2, and no refused part for 334.

## On the flat link

The uplink fell to 85% in the second half, with the downlink at 75%. A file of 68 MB took 2.2 s. Its window held [10 ms of the link](bytes-in-flight.md), and its acknowledgements waited behind two or three parts that had 10 ms each.
When both ways are full, each gets a rate in proportion to its window. The lab is right about that. So a download of 5 MiB or more, with at most one other beside it, now has 25 ms.

| | Half of the ranks have written, s |
|---|---|
| 10 ms | 8.0, 8.2, 8.1 |
| 25 ms, the first for all downloads | 7.8, 7.8 |

The uplink is then full from the end of the build on. `lifetimes:clean`, whose downlink needs 112 s, took 144 for [161 to 165](seals.md#a-slow-link-both-ways), though with other changes between them.

## Not saving the buckets: lost

A worker's buckets are 35 of the 530 MB that it sends, and a round that ends the step needs them only if it fails. In cbaa78ca and 00e0c8d6 they were saved only if the round wound up, or took twice its time.

| | Saved | Not saved |
|---|---|---|
| Flat, s | 11.4, 11.6 | 11.1 |
| With a death and a slow link | 12.4, 13.0 | 13.2 |
| With the burst, in turns on 32 cores | 7.1, 7.1, 6.2 | 7.1, 6.9, 7.6 |
| Its median seal, in the two quieter turns | 4.9, 4.9 | 4.9, 4.6 |

A clean run gains 0.4 s at most. But a dead worker's buckets must then come from all makers, and its own file be read again, so a death costs about 2 s for 1.1. We reverted it.

## The roofline

| Seconds | Burst: now | Least | Flat: now | Least | The least is |
|---|--:|--:|--:|--:|---|
| Until the last worker that is needed has started | 2.2 | 2.0 | 2.2 | 2.0 | Its cold start. The round opens at 1.5 to 1.9 s |
| The build | 0.6 | 0.3 | 1.6 | 1.0 | That worker gets its file and its buckets, 81 MB |
| Until half of the ranks have written | 2.4 | 1.9 | 6.2 | 5.8 | Six writes at 3.5 a second and the last one's way up; or 450 MB on the uplink |
| The last rank | 0.3 to 1.4 | 0 | 0.4 to 0.7 | 0 | |
| The log, publishing and tidying | 0.85 | 0.3 | 0.85 | 0.3 | Two writes of the log, the files, and `_SUCCESS` |
| **All** | **6.2 to 7.6** | **4.5** | **11.4** | **9.1** | |

## Against 0.1.0

Three turns of d0c8c757 on 32 cores, whose host was slow that hour: 0.1.0's slice took 138 to 208 CPU-seconds, where it had taken 117 to 135.

| | Seconds | 0.1.0 | Ratio of the medians | Goal |
|---|---|---|--:|--:|
| The model, with the burst | 6.3, 7.6, 7.4 | 9.1, 8.0, 8.7 | 0.84 | 0.65 |
| The slice, flat | 10.6, 10.0, 10.3 | 14.4, 11.9, 12.6 | 0.82 | 0.78 |
| The slice, with the burst | 9.6, 9.7, 9.4 | 11.5, 10.5, 10.1 | 0.92 | 0.62 |

**No goal is met.** 0.1.0's burst had one round in each of these runs. It often needs two, and its earlier medians were 10.0 and 10.5 s, of which our median is 0.7.
The slice with the burst waits for the machine's cores throughout its round. 200,000 files took 98.6 s in one run: 54.7 for the plan and 38.7 for the round, where the store demands 36.4 for each.

## What stands in the way

- **A stalled part.** It is sent again 0.3 s after its end, and takes another 1.1 s on its one connection. Most runs of the model have one that matters, and among 1,000 workers every run will.
  Six parts that shrink evenly would save about 0.2 s of that, by calculation, and more need more writes than there are. Sending it again in four pieces needs gaps between the parts' numbers, which S3 forbids for uploads with checksums.
- **The end is 16 requests in a row.** Four could go: the last listing and the two looks for a later entry can be made together, `_SUCCESS` need not be read back if the listing has all files, and that listing could stand in for its HEAD.
  That is about 0.14 s, in the code whose order keeps a paused job from harming a later one. Not built.
- **Copies of work that is already on its way up.** A clean run with the burst deals about 30 files, of which a few count. They take 60 MB of a worker's downlink and 30 of its uplink.
- **The flat link's build waits for the last worker,** whose file shares its downlink with its buckets. If others read the files of those who come after the round has opened, it might end 0.7 s sooner.
  That takes six requests and six footers a file, which the limit on reads has no room for. And a function that starts cold has its burst.

### The slice's two ends

Six traces at 8aa6ff3f, on 32 quiet cores. The slice has no cold start to hide the first 2 s, and its server is not Amazon's.

| Seconds | For |
|---|---|
| 0.4 to 0.6 | Starting the lab, and looking at the location. Three of those requests now go beside the others |
| 0.2 to 0.9 | Waiting for the store's next second, since 111 footers are more than its 88 reads |
| 0.5 | The other footers, and the samples |
| 0.45 | The claim and the log's first entry: nine requests in a row |
| 0.2 | The last entry |
| 1.3 to 1.5 | Publishing: 0.35 for the inventory and 0.6 for versitygw's copies, which Amazon's S3 has neither of |

**The claim beside the plan is not built.** It would save 0.3 s there. But the sample can still refuse a job, and a refused job writes nothing.

**Nor is a plan that needs few footers.** It would save about 0.9 s there, and half of the time of [200,000 files](many-files.md). In the model the plan is ready 0.9 s before the last worker comes, so the main job would gain nothing.
Every footer feeds the table's schema and the refusals of copies, of uncommitted files and of columns whose meanings differ. The way to keep those is to plan from a sketch, with positions by bytes as for text,
read the footers during the first round, and save that only if they agree. That leaves the reads as many, so 200,000 files would gain only if the workers reported theirs.

## At 10c0e10e

[The benchmarks](../docs/benchmarks.md#the-model) have the runs. Of 0.1.0's time, the model takes 0.88 flat and 0.77 with the burst, where the goals are 0.78 and 0.65. With shortcuts it takes 0.80 and 0.64.

**The second hop stands in the way.** On the grid a worker sends 625 MB, and its uplink is full for 7.5 s without a break. With shortcuts it sends 530. They are [not the default](one-hop.md#only-while-the-link-is-full), for want of a run on 1,000 workers.

We traced the rest again, and changed none of it.

| | Seconds | Why it stays |
|---|---|---|
| From the last seal to the end: the log, publishing and tidying | 0.2, 0.4 and 0.15 | Only 0.14 s can go, and from the code that keeps a paused job from harming a later one |
| The last rank on the flat link, after nine in ten | 0.15 to 0.9, in four runs | In the one that we looked into, a part had been sent twice, which takes that rank's uplink 0.4 s. A copy must gain 0.5 |
| Deals in a clean run | | With small waves they are not needless: 14 of 19, 32 of 42, 40 of 58 and 18 of 34 were sealed. With the burst and shortcuts, 5 of 15 were |
