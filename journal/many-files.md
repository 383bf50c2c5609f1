# 200,000 files

## The problem

We joined 200,000 files of 50 rows, as pyarrow writes them, in 400 partitions, on 16 workers under the model of AWS. S3 allows 5,500 reads a second,
so the footers need 36 s, and the rows as long again. This run was on a busy machine.

| Where it went | |
|---|---|
| Listing | 13 s, for 200 pages in turn |
| Footers | 49 s. They took 4 KB each, and the collector doubled that |
| From the last footer to round 1 | 33 s, with the coordinator at 2.7 GB. Each file's schema was worked out four times, and the log's first entry had 113 MB |
| Workers | All 16 gave up after 30 s, and were launched again |
| The rounds | 120 s. A file took two requests, and became a row group of the output. Ranks that were a second behind left their whole share to a second round |

A query read every footer once more before that, to check its names, and so did `--workers auto`.

## Where it stands

`bench/run files:join`, three runs on an idle machine of 32 cores, each verified. The old code was not run there, so its times above are too long by an unknown part.

| | Now | Goal |
|---|---|---|
| Until round 1 opens | 50.0, 50.3 and 50.9 s | 51.4: met, narrowly |
| The coordinator's memory | 505, 528 and 561 MB | 500: **missed** |
| Workers launched | 16 | 16 |
| The round | 38.0 to 38.2 s. One run had a second, of 3.2 s | The store demands 36.4 |
| Reads, with those refused | 416,000 to 431,000 | They were 710,000 |

About 260 MB are live. The peak comes in the last seconds, as the first plan and its log entry are encoded. Compressing the inputs' names there is the next thing to try.
The side `flat` has been run only at a hundredth of the size, and `sql` at full size only on the busy machine.

## Listing

Each page names the next. Listing by directory would not help a flat table, and would take a request for each of 200,000 partitions.
So we cut by keys. After every three pages, a stretch asks for one key beyond each of its last key's beginnings, which shows the first place in which later keys differ. It then asks for one key for each character in that place.
The keys that come back begin new stretches.

A stretch ends only when its own pages reach the key at which a later one began. So a bad guess, or a store with an order of its own, costs requests and never a key.

| 200 pages of | Requests in turn | Pages fetched |
|---|--:|--:|
| Numbered files | 16 | 201 |
| Numbers of unequal length, or a directory for each file | 17 | 340 |
| Hashes | 12 | 259 |
| Dates | 22 | 260 |

## Footers

**The coordinator still reads them.** We had planned to give that to the workers. But 256 requests of 32 ms are 8,000 a second, and 5,500 tails of 8 KiB are 360 Mbit/s.
It takes 0.45 ms of CPU for each, so 2.5 cores. Workers would have to begin the job before it can be refused, and what they found would have to cross the coordinator's link and the log.
They would pay where footers pass 11 KB, which is about 50 columns, on a link of 625 Mbit/s, or for a coordinator with fewer cores.

**They are kept packed.** A column of a file took about 270 bytes in two structs, with its bounds three times. It now takes 46. Keeping less would have been smaller still,
but pruning and many refusals need each file's statistics, and a packing that loses nothing changes none of them. Files share their schema and their metadata.

**Neighbours that are alike share the work.** Uniting schemas and parsing Arrow's, pandas' and Spark's metadata fell from 8.2 CPU-seconds to 1.5. Estimates look at 4,096 files.
Files that differ in which columns are all NULL are still united one by one.

**The collector** lets the heap pass 320 MiB only by a fifth of what is live, in a job of over 50,000 files, and runs once more before the first entry is written.
Without that, the coordinator took 757 MB. A quarter from the start gave 487 MB, but on the busy machine the footers then took 76 s for 54. That may have been only its load.

**Before the job.** A query with over 500 files leaves its check to the plan. Choosing the workers reads 256 footers of a table with over 512, drawn by size, and all only if those
give an error or a filter leaves under a sixteenth of them. A dry run and `--max-cost` still read all.

**Workers wait.** The coordinator tells them every 5 s that it is planning. They are paid for meanwhile. Launching them later would save that, and is not built.

## The job

| Change | Gain by itself |
|---|---|
| The list of files is the plan's `Constant`, which only the first entry has, and a long share is compressed | The first entry has 53 MB for 113, of which 30 are the inputs' names and versions. A later one has its shares alone: 1.6 MB for 30 |
| The read of a footer leaves out the file's first four bytes. A small file's row groups begin after those, so their request had never covered it | 230,000 of 650,000 reads |
| A file of up to 128 KiB comes whole, even if only some columns are wanted | One request for two or more |
| Such files share a segment of a scan, up to 256 | As many times fewer row groups in the output |
| A wave has about 800 files | A rank shows progress after 2 s. It had shown none until its last file was in, and so looked late |
| In a rank's share, such a file weighs 128 KiB, and the estimate counts a request for each file | Not measured. One rank would have had all small files of a mixed table |

**Broadcasts.** Every rank reads all files of one, so 1,000 ranks and 1,000 files would take three minutes. Past 128 files, or 16,384 requests, the table is spooled first if that halves its files.
But each rank writes its own part of a spool, so on over 128 ranks it goes to buckets. A join that must be broadcast, having very few keys, and a sort's samples still cost the square of the ranks there.

## Guesses can be slow

On the scale model, planning took 5.8 s where b816a44 took 3.1. On versitygw the two were alike, so we timed a dry run on SeaweedFS, while it was busy. Listing 4,096 files took 6.7 s
with cuts, and 0.5 and 0.7 s without. In other dry runs the loss was 1.7 s. The listing had stopped after three of its five pages to guess at places to cut, and waited up to 5 s for those answers.
It now makes its first cut after nine pages, and waits 1 s for a guess. That adds six pages in turn to a long listing, which we have not timed.
