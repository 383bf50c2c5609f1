# Programs read through Lockstep

## The problem

A program had to list, split and decode its tables itself, and both examples that did so gave wrong answers with status 0. `alleles` counted the dead
files of a compacted Delta table twice, and earlier [mixed two nights' files](bugs/alleles-on-changed-input.md). `relatives`
[read NULL as sample 0](bugs/relatives-misreads-its-table.md). Each fix taught one example one more thing that the join already knew. So the join's reader is now
the programs' too: `r.read` in Python, and package `input` in Go. Both are thin layers on `internal/share`.

## How a rank learns its share

| Option | Why not |
|---|---|
| Every rank lists the table and reads all footers | 1,000 ranks on 1,000 files is a million requests, and nothing pins the versions |
| `read` is a collective, in which rank 0 inspects and scatters | It could prune by the filter first. But every rank must then call it, in order, and rank 0 needs the coordinator's versions anyway |
| Every plan carries the shares, as the join's do | The log grows by the table's listing in every round, and a program may have thousands |
| **The first plan carries them, and each rank saves its own as state** | Chosen. It costs one write a rank, and one read on a replacement |

On 1,000 files, a job that counts their rows made 3,091 reads of the store with 4 ranks, and 3,027 with 64.

What this costs: a share is fixed before any filter is known. A rank skips the row groups that its filter rules out, but a filter that picks one end of a
sorted table leaves most ranks idle. In return a row's rank never depends on the query, and the shares in order of rank are the table in order. If a rank's state is lost,
the job goes back to its first round.

The share rides in a frame around the plan's `Common` and `Shares`, which a wrapper takes off before the program sees them. That needed one new method, `Round.SetPlan`, and no change to
the log or the protocol.

A share may be too large for one round, so a read can ask for the i-th of n slices. Without that, `alleles` would have had to fit one worker's life.

A Go program declares tables, so one that a join would refuse refuses the job at once. A Python comment may name a CSV, or a Delta table that the program opens with
`deltalake`, and such programs must keep running. There the coordinator records the refusal, and the first `r.read` of that input gives it. An outage is never recorded so.

## From the worker to Python

| Option | For | Against |
|---|---|---|
| Give pyarrow the files and row groups | Fastest | The union of schemas, partition values, the filter, pinned versions and the checks for damage would all be written again in Python |
| Write Arrow's IPC format in Go | One decoding, and no copy in Python | Levels to offsets and bitmaps, decimals, INT96, dictionaries: several hundred lines by estimate, all a second opinion on what pyarrow's types are |
| **Write each 4 MiB of rows as a Parquet file in memory** | The writer and its Arrow metadata exist, and pyarrow decides the types | Rows are decoded twice and encoded once |

The third was built, and the others were not. The worker makes the next file while Python decodes one. Times are in ms for one worker of 5 cores on local files, as the range of
three runs after a first, alternating with pyarrow's `iter_batches` on one thread. The host had a load of 20 to 30 on 32 cores.

| Table | pyarrow | Plain pages (chosen) | Small dictionaries | The output's encodings |
|---|---|---|---|---|
| 1,000 rows | 1.0 to 7.0 | 3.5 to 12 | 2.9 to 3.5 | 3.5 to 4.1 |
| 1,000 files of 100 rows | 360 to 499 | 170 to 270 | 165 to 170 | 231 to 235 |
| 10M variants, 420 MB in 10 files | 776 to 910 | 1,574 to 1,670 | 1,660 to 1,958 | 2,398 to 2,421 |
| Three of their columns | 280 to 305 | 590 to 634 | 416 to 424 | 564 to 615 |
| 5M lists of structs | 265 to 346 | 374 to 491 | 414 to 501 | 302 to 383 |

The pyarrow column is from the run with plain pages. In another run, `pyarrow.dataset` on all 5 cores took 186 to 279 ms for the large table, and `r.read` 1,283 to 1,512. So on a local disk
`r.read` is half as fast as pyarrow on one thread, and about a sixth as fast as pyarrow on five. That is still 250 MB of files a second, three times what a Lambda worker's link brings.
No encoding won everywhere, so the simplest stays. Decoding several segments at once would be the next step, at the price of holding them.

One type differs from pyarrow's: a dictionary's index has 32 bits, since a batch may hold the categories of many files.

## Engines that read ahead

DuckDB pulls batches from another thread, and may still do so after a `LIMIT` and the step have ended. Any other late use of `r` fails the job, but a late read
changes nothing, so it only raises. We feared that this reading ahead had no bound. With a query left waiting for 8 s on 765 MiB of rows, Arrow held 3 MiB.

We also wrote a check for an engine that scans one reader twice and finds no rows. DuckDB 2.0.1 refuses that by itself, so the check was deleted.

## An independent review

A program that declares 20,000 CSV files and never calls `r.read` had become slow, since the coordinator opened each to see whether it was Parquet: 16 to 19 s on versitygw, where 767092a9 took 3.
If over 1,000 files lack a Parquet suffix, 16 are now opened, and if none is Parquet the input is no table. That takes 4.4 to 5.2 s, or 2.2 to 2.4 s against 1.0 to 1.2 on a directory, which is listed once more.
To look for `.read` in the source would have cost nothing, but a library may make the call.

What held, each compared with DuckDB or pyarrow: two tables read by `part=` through kills of workers and of the coordinator, handovers, resumption, lost state and 260 ranks; about 45 types; a changed `@FILE`.
