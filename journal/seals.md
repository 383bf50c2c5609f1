# Seals: a durable beginning of a file counts

**Problem.** A rank's files counted whole or not at all, so a death lost a whole share, and a slow rank had to throw away what it had written.
Ending a file after every wave would cure that, at three writes a file where a worker has 3.5 a second, and with fourteen times the files.

## The design

A *seal* ends a part of the upload, after a Parquet footer for all row groups so far. Parts 1 to k are then a whole file, and S3 completes an upload
with any first parts of it. So a seal costs one footer and no request beyond the part, and nothing has to be written after its worker's death.

| Layer | Does |
|---|---|
| `store` | `Upload.Seal` gives a `Staged` for the bytes so far, with their own size, hash and sums. Publishing, the recheck and the inventory needed no change on S3 |
| `worker` | Sends a seal once it is durable, numbered, again on each connection, and before the checkpoint |
| `coordinator/machine` | Keeps an attempt's seals, shows them to the program's dealer and planner, and puts the kept ones into the save as ordinary files |
| `hive` | Writes the footer, or ends the file where a seal is not possible |

Since a kept seal is an ordinary file of the log, `_SUCCESS`, `verify`, rollbacks and the commits to tables go by the prefix without knowing of seals.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| S3's least part | An upload that expects seals never cuts off a part unless 5 MiB stay behind, so any wave of that size can be sealed | Sending a short last part and then its bytes again under another number: with checksums, part numbers must be consecutive. Padding: up to 5 MiB of link a seal |
| A wave that is too small | The writer goes on without a seal, or ends the file. The caller decides | |
| A directory | An open seal is published as a copy of the first bytes, which are [moved](bugs/sealed-file-needs-its-room-twice.md). A file that has ended is linked, as before | Cutting the file: a paused writer has it open, and would write into the published file |
| The fence for that copy | Copies lie in a folder for each upload, which `Discard` removes after the upload | A plain temporary file: a publisher that was paused in the copy could link it after the upload had been discarded |
| A replacement's file names | It begins above every number that a seal of its rank can name | The incarnation in the name, which changes a format that users see |
| Orders | The latest one says everything, so it can be repeated and need not be numbered | A queue of deals, with acknowledgements |
| A worker that is adopted after a takeover, and proves to have been replaced | Its seals are dropped before the round opens, and cost the attempt afterwards | Letting the dealer forget seals, for a case that needs two faults at once |
| Many parts at once | Parts of sealed uploads go a few at a time, in order. Eight that share a link would all become durable at the end | |
| Dead footers | A seal must follow 50 times its footer's bytes, so they are at most 2% | |

## Who takes such files

versitygw, MinIO and LocalStack publish any of four seals, also while the writer goes on (`test/conformance`). Amazon's S3 documents the same, and has not been tried.
DuckDB, pyarrow, Polars, fastparquet and Spark read files with dead footers, and their prefixes; Spark also with splits of 100 kB (`internal/data/parquet/interop`).

The test of the stores found one mistake: the check before an overwrite compared *all* of an upload's parts with the log's, and so called a sound prefix damaged.

## What seals and dealing gain with the burst

`bench/run --dilation 2 model:burst` on a quiet machine of 32 cores, in turns. Every answer was verified.

| | Seconds | Rounds | Bytes written over the output's | Refused requests a worker |
|---|---|---|---|---|
| Before (fa1086f0) | 12.6, 9.4, 12.8 | 2, 2, 3 | 1.73, 1.36, 1.73 | 16, 7, 15 |
| With them (c959eb39) | 7.4, 8.6, 6.6 | 1, 1, 1 | 1.27, 1.50, 1.12 | 5, 7, 5 |

The saved buckets account for about 0.12. The rest is refused parts and copies. A worker still makes 11 to 15 writes in a round of 3.5 to 6 s, against its share of 3.5 a second.

Six later runs of the same code, on a noisier machine, took 7.7 to 10.6 s, and 8.2 in the median. So the three above were lucky.

We tried sending a wave of up to 104 MiB as one part in place of two (5a632cd4). That saved two writes a worker, and no time: 7.6 to 9.5 s, and 8.6 in the median, in turns with those six.

## A slow link, both ways

`bench/run lifetimes:clean` reads 197 MB and writes 164 MB for each worker at 16 Mbit/s. With 26 MB of lookups, its downlink needs 112 s. These are single runs on a busy machine.

| | Seconds |
|---|--:|
| Before seals | 172 |
| With seals, in three rounds by the clock | 174 |
| Waves of 14 MiB | 180 |
| **Waves of 8 MiB,** which is kept: at most 3 s of the link, and enough for a part | 165 |
| With those, a second download once the link is below 85% of its rate, in place of 50% | 161 |
| With that, one part at a time | 161 |

We guessed that the waves were the whole cause, and they were not. With waves of up to 64 MiB the link did go one way at a time. With small ones both ways are busy, but the download falls from 2.0 to about 1.3 MB/s whenever an upload runs.
We suspect acknowledgements that queue behind the upload, under BBR with the lab's round trip of microseconds, and have not shown it. Each round also takes about 10 s until its first upload and 4 s after its last download.
The smaller waves are kept mostly for their seals, which come every 7 s and not every 7 to 27.

## Left as it is

- **A share that is not downloaded whole has few waves,** as from a directory, so a death loses much of it. Waves of 128 MiB cost 3 to 18% more CPU on 20M x 3M rows with two workers, in three turns, so we did not take them.
- **A seal names all parts so far,** so the coordinator holds bytes that grow with the square of a file's seals: by calculation 150 MB for 1,000 ranks with 80 each.
