# Selective scans

TPC-H's queries keep from 0.5% to 98% of lineitem's rows, and our CPU is compared with DuckDB's.

## Dropping rows or marking them

A join's `Where` marks rows as rejected, since the join counts them and a writer may copy whole chunks. A query's filter drops them, so that
nothing after it works in proportion to the rows that were read. It copies only the columns that are wanted, and of a dictionary only the indexes.

A lookup reads its input twice, the second time with several consumers, and knows rows by their offsets. So the first reading notes which rows gave any, in two bits a row.
Both kinds of filter use those marks. The second reading evaluates no condition, and decodes no column that only the first needed.

## Where the time went

We expected to gain most by decoding the other columns only for rows that pass. The profile showed otherwise. `tpchgen-cli` gives every column a dictionary, and unpacking
indexes was 2.5% of the time. Copying them one by one was 11%, checking them against the dictionary 12%, and merging two dictionaries, where a batch spanned row groups, 6%.

Nanoseconds for each row that is read, at scale 1 on one core: the best and the worst of five alternating runs, on a busy machine.
Each line adds to the one before. `LINEITEM=FILE go test ./internal/engine/op/scan -bench Lineitem -cpu 1`

| The scan of query | 1 | 3 | 6 | 10 | 12 | 14 |
|---|---|---|---|---|---|---|
| At first | 42-53 | 23-32 | 17-32 | 24-42 | 19-33 | 28-38 |
| Indexes copied as a block | 28-44 | 20-28 | 16-22 | 22-28 | 14-20 | 25-36 |
| Checked eight at a time | 25-41 | 20-28 | 14-22 | 20-31 | 13-23 | 22-36 |
| A batch ends with a large row group | 25-37 | 16-24 | 12-20 | 17-25 | 11-13 | 19-24 |
| A table of verdicts by entry | 24-32 | 16-22 | 12-18 | 18-23 | 12-16 | 22-28 |
| DuckDB 2.0.1, with `first` of each column, run apart | 31-44 | 25-34 | 22-31 | 26-30 | 20-24 | 24-33 |

The last change is within that noise. In the profile of query 10 it took the condition from 15% of the time to 7%. A batch with NULLs in the column takes the older way, which also computes once for each entry.

Now 41% is Snappy, 7% reading the file, and 15% unpacking and checking indexes.

## Not done

Decoding only the rows that pass could save a part of that 15%, since a page must be expanded if one of its rows passes. It would gain much only where whole pages have no such
row and statistics do not show it, as in a search for one gene's name. We have not built or measured that.
