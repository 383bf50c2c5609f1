# Drawn tables, and what they cost

## The problem

Lockstep beat DuckDB on the workloads that we had written, and an independent review found tables on which it took many times the CPU. `make cliffs` draws
tables instead. Each grows until DuckDB, with its defaults and 8 threads, needs 5 CPU-seconds. Lockstep has 8 workers, and all of its processes count, the lab's too.
On the first 24 seeds its median was 1.3 times DuckDB's CPU, the worst 3.4, and the worst output 3.3 times the size.

**All figures here are from a busy, shared machine.** One binary on one table varied by up to a half, mostly in the kernel's time for fresh memory. So the two
engines take turns, and the least of each counts. Sizes do not vary so.

## Causes that were fixed

| Tables | Cause | Now |
|---|---|---|
| A rare long value | One long value anywhere made the matcher measure every pair, a call and a cache miss at a time | It measures a whole chunk column by column, and tries again if that is too large |
| Hundreds of columns | Batches and row groups were sized by the share alone, so they had a dozen rows and a few thousand | Both have a least size for each column. Outputs of 2.3 and 3.0 times DuckDB's became 1.35 |
| Hundreds of columns of uneven lengths | Each column had its own part of a reader's step, so some column always cut the step short, and the others had looked far ahead | The columns share the room. Seed 2020 went from 23 s to 6.3 |
| Short lists | A call and a branch for each list | One index for each slot, and the loops of flat columns |
| One large row group, long keys | Pages of up to 100 MB | [Expanded as they are read](large-pages.md) |
| Absent keys, string keys | The hash table | [Tags](join-keys-and-index.md#tags) |
| Now and then, any | Go cleared the gigabyte by which a worker [asks for huge pages](fresh-memory.md), which touched all of it | It is allocated without clearing |

| Known table | Before, two runs | After, one or two |
|---|---|---|
| `rare-long` | 2.1, 1.6 | 1.4, 1.6 |
| `alleles` | 2.0, 1.6 | 1.5, 1.1 |
| `one-group` | 4.1, 3.6 | 1.5 |
| `long-keys` | 2.0, 2.4 | 1.5 |
| `few-match` | 3.9, 3.7 | **2.4** |
| `large-dictionary` | 1.6, 1.4 | 1.0 |

Those "before" are single turns, so a part of each gain is the second turn's. A dictionary that is repeated in each row group was no cliff of ours: the time goes in expanding it, as DuckDB's does.

What did not help: collecting garbage more often (`GOGC` of 40 and 15), and the shuffle plan, which took more CPU on all five tables tried.

## What still misses

On 59 tables from seeds 2000 to 2032 and 3000 to 3028, while the last fixes were made, the median was **1.12**, where the goal is 1. No output was over 1.28 times
DuckDB's. One job failed, on a bug of that day's. Eight tables beside seed 2020 took over twice the CPU:

| Seeds | Ratios | Cause |
|---|---|---|
| 3000, 3001, 3017, 3025 | 2.4 to 3.6 | Fewer row groups than workers, in pages that are not streamed: version 2 encodings, dictionary indexes, LZ4. Each worker expands a whole column for its part of it. Only 3017 was profiled; all read 4 to 8 times DuckDB's bytes |
| 2004, 2019, `few-match` | 2.1 to 2.4 | Few rows match. A lookup decodes the keys twice, numbers them, sends them and looks them up, where DuckDB makes one probe. A Bloom filter from the owners would spare most of that, for one more all-to-all, but only while the build table is small. Not built. 2019 was not profiled |
| 2005 | 2.05 | A shuffle sends a dictionary's values once for each row: 1.35 GB, all kept for a replay |
| 3013 | 2.2 | Not profiled. Gzip, whose decoder is slow in Go, and lists in row groups that workers share |

Seed 24's output of 4 MB is twice DuckDB's, because it has 16 footers of 900 columns each.
Starting the lab and 8 workers takes about 1 CPU-second, a fifth of what DuckDB has for the whole join.

## `nightly`

From a directory, 20M x 3M rows on 13 workers took 22.9, 19.0, 18.4 and 17.6 s, in turns with tuned DuckDB's 21.4, 20.2, 20.7 and 19.8.

The redesign's extra CPU shows only through S3, and is the kernel's. On 4 workers each touched 1.2 GB where 159cb22 touched 0.8: files are fetched whole, and were
then copied into the readers' windows, and parts of the output are larger. Readers now decode a fetched file where it lies, which brings that to 1.0 GB.
Workers' CPU-seconds in three turns: 19.3, 16.7, 16.9 at 159cb22; 20.6, 19.4, 21.1 after the redesign; 18.7, 19.4, 18.5 now. The rest is the price of few requests.

## Another look

After [packed rows](packed-rows.md#other-shapes) the worst table took 3.5 times DuckDB's CPU. These causes were fixed. Seconds are from profiles of 8 workers on 4 busy cores, without page faults.

| Tables | Cause | Now | Before | After |
|---|---|---|--:|--:|
| `few-match` | Each absent key was numbered, sent and looked up | [A filter](absent-keys.md). User CPU, s | 4.9 | 3.0 |
| | Each row without a partner went through three loops | Stretches of 64 such rows are passed over. Pairing, s | 0.24 | 0.12 |
| 19 | An output in order had a row group for each segment of the input: 200 of 204 rows, with 678 columns. That was 5.2 times DuckDB's size | Segments that give few rows share one. Output, MB | 165 | 30 |
| `one-group`, 6 | A rank that shares a row group decoded all rows before its own, and looked them up in their dictionary | It passes over them. Reading, s | 1.08, 2.27 | 0.57, 1.96 |
| 1 | A key of one string was put together like one of several | It is one copy for a batch. Sending, s | 1.18 | 0.80 |
| Any local table | A reader held three windows of up to 12 MiB | They have 512 KiB for each column. `nightly`'s peak, MB | 376 | 355 |

Windows of 128 KiB a column saved 45 MB, but cost 3% more CPU in opening files and starting goroutines.

The same six joins from `lockstep sql` and from Python took the same plans and wrote the same bytes, within 6%. Python adds about 0.4 CPU-seconds.

**The result,** at ff21afa3 on 32 cores with `--at-once 6`: the known tables, and seeds 1 to 29 but for 24 and 26. Seeds 15 and 27 were still being written when the time was up; an earlier run gave 0.76 and 1.15 for them.
The median of the 32 is **1.06**, and no output is over 1.34 times DuckDB's size. Five miss the goal of 1.5:

| Table | Ratio | What stands in the way |
|---|--:|---|
| 6 | 1.83 | 267 columns in fewer row groups than workers, so 3.4 times DuckDB's bytes are read and expanded. Whole row groups would leave workers idle |
| `long-keys` | 1.68 | Keys of 190 bytes are held in two tables and cross TLS. At half the size on 4 cores it took 1.2 |
| `few-match` | 1.66 | A quarter of what is left is reading, with the keys decoded twice. A third is moving and saving build rows, of which 99% never match |
| 22 | 1.55 | The build table is as large as the other, and has prose. Not profiled |
| 1 | 1.54 | The same with few matches. It has a sampling round, and reads 2.4 times the bytes |

Starting the lab and 8 workers takes 0.9 to 1.1 CPU-seconds, which is 0.2 of each ratio. A fifth of that is in initialising packages.

`nightly` with 24M x 3.6M rows on 8 workers and 4 cores took 12.5 CPU-seconds with warm memory and 15.6 to 17.9 with cold, where DuckDB with its defaults took 22.4. As a full join it took 16.8 for 27.3, in one run.
With 50M rows on 32 workers it took 80, 57 and 52, where tuned DuckDB took 62, 70 and 55. So the goal of 0.6 holds only for few workers with large shares: each of 32 has half the rows, and as much to start, and more of its keys are distinct.
