# A window borrows summaries of the rest of its partition

**Problem.** 15 of TPC-DS's queries, and any "best call for each sample" or "distance to the last variant", need windows.
The usual way to distribute one is to send each partition to one worker. But a genome has 24 partitions, `OVER (ORDER BY x)` has one, and a worker may have 2 GiB.
And any copy of a morsel must give the same rows, so `row_number` cannot go by which row arrived first.

## The decision

A window is a streaming operator after the existing sort of a bucket. So spilling, second copies and deaths need nothing new. `flow/window.go` chooses one of three plans:

| Case | Plan |
|---|---|
| All calls are aggregates of whole partitions, and there are over 65,536 rows | A grouping, joined back to the rows. No sort, and a median takes its two passes as usual |
| No partition is heavy | The place of a row is the hash of its partition |
| One is | The sort's sample cuts the order into segments. A first pass summarizes each. The summaries are broadcast, and a second pass computes the results |

Whether a partition is heavy is counted, and not guessed, by a grouping on a few bits of the hash. That step is skipped if the whole input would be light enough.

**A summary is a row that stands for a run of rows.** It has the run's first row, its length, the groups of peers inside it, and each aggregate's state.
A segment's first and last partition are cut wherever a row of another segment could have the edge of a frame, or could count to a value. With `lag(x, 2)` that leaves about eight summaries for a segment.
The second pass puts them before and after the segment's rows, and runs the same code as for a whole partition. So no function has a second, distributed form.
`lag` and `lead` are `nth_value` of the rows before or after, which also gave them `IGNORE NULLS`.

**Ties** go by all the columns that reach the window, as bytes. Those keys are computed only for rows that do tie. Rows that are still equal cannot be told apart.
Two uses of one `WITH` table may read different columns, and would then number the rows differently. So they share one computation, as the copies of a `LIMIT` do.

**Frames.** The aggregates got one method, which adds one group's state to another's. The rows between the edges of frames are summed once. Then each frame is a suffix sum up to a pivot plus a running sum from it,
which takes about three additions whatever its size. Nothing is subtracted, so `min`, exact sums of floats and variances all work in that way. Aggregates that keep all rows are computed for each frame anew.
`count(DISTINCT x)` is a count of the rows that are first by another window, which is partitioned by `x` too.

With `EXCLUDE`, a frame is two or three such ranges, whose sums are added. The excluded rows end where a segment's summaries are cut anyway.

## Options that were not built

| Option | Why not |
|---|---|
| One worker streams a large partition | Its morsel would be the table, which no lifetime holds, and 999 workers would wait |
| Compute locally, then correct each result by what came before | One sort less. But each function needs its own correction, and `lag` or a frame needs rows and not a number |
| Number all rows, and rewrite each function as joins and groupings on the number | No new operator, but three to five shuffles for a `rank` |
| Let a worker read the neighbouring rows from an ordered spool | It needs a new kind of read in the executor, and prefix sums besides |
| Send each segment its summaries through a union, and not a broadcast | All rows would be spooled once more. It would lift the limit on wide `RANGE` frames, and is the next step if that matters |

## What it costs

All 99 queries of TPC-DS at scale 1 give DuckDB 2.0's names, types and rows. They and TPC-H's 22 do so too on 3 workers of 96 MiB, of which one or two are killed in each query.

These are ratios to DuckDB's CPU on 10 million rows, with one worker on 3 cores of a busy machine. Each is one run, and ours include 0.4 s to start the lab.

| Window | Ratio |
|---|---|
| A `RANGE` frame | 0.13 |
| The first row of each partition, by `QUALIFY` or `DISTINCT ON` | 1.0 and 0.9. They were 1.5 and 2.6 until only rows that tie with their partition's best value were sorted |
| A moving average, a running sum, aggregates of whole partitions, `rank() <= 3` | 1.0 to 1.3 |
| `lag` within a chromosome | 1.6 |
| A moving median | 2.3 |
| `row_number` or `rank` over the whole table | 3.3 to 3.6 |
| `count(DISTINCT)` | 4.5 |

Twenty bugs were planted in the operator and its plans, and the tests found 19. The other left out the cut after a segment's first peers, which frames make anyway, so `cume_dist` now has a test by itself.

The aggregate `first` was slower than `min` for finding that best value. About a quarter of a window's time goes to copying buffers that grow, which are not yet used again.
