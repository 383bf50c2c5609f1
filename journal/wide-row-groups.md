# How a wide or shared row group is read

## The problem

Our benchmark's table has seven columns and small row groups. Real ones have hundreds, in row groups of 100 MB to gigabytes. An independent test of the limits found that
[the columns waited in turn](bugs/wide-row-group-is-fetched-in-turn.md), that [a table was read again for each slab](bugs/table-is-read-again-for-each-slab.md), and that [a skipped page needed room](bugs/page-that-is-skipped-has-no-room.md).
The aim: for 10 to 500 columns from four writers, on 256 MiB to 8 GiB, read at most 1.5 times the table, and take at most 1.5 times as long as in small row groups.

Three facts decide the design. A request waits about 30 ms, and a worker has 16 to 32 connections, so a request costs as much as 75 to 150 KB. A column needs its dictionary and a page at once, which is up to 2 MB.
And under the model, a worker of 256 MiB has a seventh of a core, of which each request takes most of a millisecond.

## Waiting

| Option | Verdict |
|---|---|
| Windows of 512 KiB for each column | Enough at 8 GiB. At 256 MiB a hundred columns have no room for them. Kept, but only in the room that the pages leave |
| Fetch each column's next page ahead | It needs about 1.6 times the room, so more tables would not fit. It does nothing for lists or streamed pages. Not built |
| **Let the columns that may wait run side by side** | One rule for whole pages, streamed pages, lists and seeking. Chosen |

A morsel that is made again must have the same batches, so whether the pages fit must not depend on which column was first. `pageRoom` counts the most that each column has held in a pass, and frees only between passes.
Row groups that are in memory, as the main job's are, take no goroutine.

## Pages that do not fit together

| Option | Verdict |
|---|---|
| Keep each column's place between slabs | It saves the walk, but not the dictionary or the start of a large page. 500 dictionaries of 0.8 MB would still come once for each slab of 14 MB. Not built |
| Recut them in a first round | A recut is an object for each chunk, named in the job's state, and at most 4,096. A table of 500 columns would be limited to eight row groups. The planner would also have to guess what fits. Not built |
| A local file | Workers are promised no disk. Not built |
| **The reader spills bands of columns to a scratch object** | No guess, no round and no state. It reads the rows twice. Chosen |

Nothing that holds less than a dictionary of each column can read such a row group once, so these cases cannot meet the aim for bytes.
Slabs end where they did, whatever the bands are and whether there is a spill. A band that proves too large is halved, from the row that it has reached.

## What each step gained

Single runs under the model, of about 500 MB on 4 workers, on four cores of a busy machine. The first three lines are of tables without ETags: see below.

| Change | Case | Before | After |
|---|---|--:|--:|
| Waiting together, whole pages in one request, and wider windows | DuckDB, 100 columns, 8 GiB | 36 s | 13 s |
| The same | pyarrow, 100 columns, 8 GiB | half read after 45 s | 17 s |
| Hopping only where it is quicker, for all columns alike, and expecting bytes by the pages | pyarrow, 10 columns, 8 GiB | 11.9 to 14.7 s | 7.5 s |
| Spilling | DuckDB's Zstandard, 60 columns, one worker of 128 MiB, no model | read 13.3 times | 1.9 times |
| Widening the windows before rows are skipped within a page | DuckDB, 500 columns, 256 MiB | not done after 240 s | 119 s |
| A row group of small chunks in one request | Small row groups, 500 columns, 256 MiB | 191 s, 64,656 requests | 51 s, 969 |

With ETags, and beside other jobs, 493d090c had not joined pyarrow's 100 columns after 100 s at 8 GiB, nor DuckDB's after 150 s at 256 MiB. They now take 10 s and 40. Decoding a narrow table from memory takes as long as before, within a noise of 10%.

## What failed

- **Hopping more readily in a wide table,** from pages of 16 KiB. We expected the columns' requests to overlap for free, but there are only 32 connections. It made 9,210 requests for 6,192, to read 1.15 times the table for 1.33.
- **Letting each column decide by its own pages.** In a table of ten, the two with the largest pages hopped 40 times in a row, and the others waited. The dealer then gave those rows to others, who hopped again. It took 15 s, where hopping in all columns had taken 12 to 15.
- **Spilling whatever takes two slabs.** An upload's buffers took a lookup of 3,000 columns on workers of 64 MiB from 58 MiB to 62, and some were killed. Rows of under 12 MiB are now read again instead, and it is back at 58.
- **Our first tables had no ETags,** since they were put straight into the server's directory. Each read then [takes a second one](../internal/data/listing/pin.go), and we looked for the doubled requests in the reader.

## What misses

20 of the 36 cases meet both aims. [The benchmarks](../docs/benchmarks.md#wide-tables) have the table.

| Cases | Cause | What might help |
|---|---|---|
| 500 columns, but for Spark's, in bytes | One or two row groups for four workers. Each worker fetches the dictionaries, or the whole of pages under 4 MiB | Not cutting such a row group, which reads it once but leaves workers idle. Or recuts of whole bands |
| 500 columns, in time | A shared row group takes three to five requests for each column and worker, where a small one takes one for all | One request for neighbouring chunks that are mostly wanted |
| 500 columns at 256 MiB, pyarrow's and Polars' at 1 GiB, and Polars' 100 at 256 MiB | The pages do not fit, so the rows are spilled | More memory |
| pyarrow's 100 columns, in time | It has no index of pages, and 50 pages in a chunk. The last worker hops over 37 in each of 60 columns | Finding the pages once, for all workers |
| DuckDB's 100 columns at 256 MiB, in time | Windows of 100 KB, on a seventh of a core | More memory |

A shuffle's rounds cut a row group too, and each fetches its pages from their start: the 60 columns above were read 4.3 times in three rounds, where it had been 24.6.
