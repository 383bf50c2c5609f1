# A file with deleted rows is a shorter file

## The problem

Delta's deletion vectors and Iceberg's position deletes leave dead rows in live files. Such tables were refused, so one `DELETE` meant rewriting a table before it could be joined.
Thirteen public test tables of delta-rs and delta-kernel-rs have a vector.

## Where the rows are dropped

| Option | |
|---|---|
| As a filter of the scan, which already rejects rows | Not built. A search found a dozen places that ask whether a scan has a filter and otherwise trust the footer's count: `LIMIT`, guards, samples, padding, copied chunks. Each would need to know, and so would every later one |
| As an anti-join on a hidden column of positions | Not built. It needs an exchange, and does nothing for `r.read` |
| In the Parquet reader, which numbers only the rows that are left | Chosen. `File.Without` gives row groups with fewer rows, and a reader maps its range to the stored one. Counts are exact, and no operator changed |

A row group with no rows left is in no plan. One with no deletions may still be copied whole. Statistics cover deleted rows too, which is safe, since they only rule row groups out.
A column's type is decided on the stored files, so deleting rows never changes it. `verify` has its own few lines, which test a bit for each stored row.

## How they get there

Workers could read vectors and delete files from the store. That needs Roaring bitmaps, Puffin and both formats' rules, twice over because of `verify`. Not built.
The libraries do all of that, so Python puts a compressed bitmap at the end of the file's line in the list. The list is a part of the job's arguments: other deletions make another job,
and a vacuum of the delete files cannot harm a running one.

The coordinator turns each bitmap into runs for each row group. A piece of a file carries only the runs of its own row groups, and a count for each of the others.
Otherwise a large file's deletions would be sent with each of its morsels.

## Figures

32 million rows of four columns in eight files, with Zipf keys, joined with 10,000 rows by four workers in a directory. Rows are deleted at random, which is the worst case.
Three runs each, in turn. **The 32 cores had a load of about 160 from other work**, so only large differences mean anything. Counts and sums of ids were compared with numpy's.

| Deleted | List | Python's part, Delta | Iceberg | The command, seconds | Its CPU seconds |
|---|---|---|---|---|---|
| None, before this change | | | | 2.53, 1.81, 1.52 | 9.1, 5.6, 6.6 |
| None | 234 B | 0.02 s | | 2.96, 1.11, 1.99 | 8.7, 3.8, 7.1 |
| 0.1% | 92 KB | 0.19 s | 0.06 s | 2.35, 1.90, 2.61 | 6.8, 5.7, 7.8 |
| 10% | 2.6 MB | 0.24 s | 0.82 s | 3.27, 2.46, 3.97 | 8.5, 7.4, 9.7 |
| 50% | 5.3 MB | 0.39 s | | 3.70, 2.85, 4.47 | 7.6, 6.8, 9.1 |

On 1,000 rows the command took 0.29 to 0.39 s before, 0.34 to 0.41 s after, and 0.25 to 0.47 s with a tenth deleted. A file without deletions costs one test of a pointer for each batch.

At 10%, planning took 0.7 s more, and the log's first entry had 15 MB: about 5 bytes for each deleted row that has no deleted neighbour. That is the price of passing them in plans.
A rank's part of a plan may have 45 MiB, so a table with hundreds of millions of scattered deletions should be compacted first.

Both plans also gave the right rows at 10% with a worker killed, the coordinator killed and a worker frozen, and from S3 with workers of 256 MiB.
All 154 versions of those public Delta tables gave deltalake's table. Of duckdb-iceberg's seven tables with delete files, pyiceberg could read one, and the join agreed with it.

## What went wrong

- Pieces that share a request unite their runs. A row group with no rows left belongs to neither neighbour, so its runs were lost. A random test found that, through the reader's refusal to read
  a row group whose runs it lacks. Such a row group now needs none.
- Neighbouring row groups were taken to touch in the file when their fetches were merged. With a dead one between them they do not.
- pyiceberg does not check a vector's checksum, so a flipped bit would delete another row. The package checks it.

## An independent review

Nothing was misread. Three Delta tables of 1.45 million stored rows had vectors, swapped and widened columns, structs, lists, a row group of 700,000 rows, and dead row groups and files.
93 drawn joins and queries gave what DuckDB did on deltalake's rows. Of those, 56 were on S3, 63 had a schedule of faults, 10 were interrupted and resumed, 17 spilled, 19 had a leftover round and 30 asked for second copies.

Chunks of swapped columns were copied rightly beside row groups with deletions. A table of either format that was both input and output was right in all three modes.
Two workers counted the right rows of 400 million, with 40 million scattered deletions, in 47 s on a busy machine. The location then held 455 MB.
