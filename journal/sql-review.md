# An independent review of SQL

It ran about 190 written queries through the command, each against DuckDB, and about 50 fault runs. The machine's load was 100 to 450, so the times are rough.

## A limit picked its rows twice

`WITH top AS (... ORDER BY count DESC LIMIT 100)`, joined with itself, gave 0 rows of 100, with status 0. Each use was computed by itself, and broke the ties in another way.
The passes of `count(DISTINCT)` and a full join with a condition copy their input too. Drawn queries missed it, since they leave no ties before a limit.

| Option | |
|---|---|
| Break ties by all columns | Maps cannot be compared, and a limit without an order would need a sort |
| Spool every `WITH` table that is used twice | No filter would reach its scans. Sums of floats do not need it: they are [the same in any order](sql-sums-of-floats.md) |
| **Spool a limit that has copies** | Chosen. It then has all its columns. One that is used once loses nothing |

## Ranges that tested every pair

`abs(pos - start) <= 100` on 5 million positions and 200,000 intervals was stopped after 15 s. By the code, overlaps written with `NOT`, or with `greatest` and `least`, had no index either.
Nor had `stop + 1` once it overflowed for one interval. The index now takes the inequalities that a condition implies, and a bound that fails allows its one row every pair.
Those spellings take about 1 s. Computing lenient copies with twice the bits was then needless, and went.

## Failures that DuckDB does not have

A subquery now guards the conditions after it, `OR` tries first what cannot fail, and a side that the text leaves empty spares the other.
The value of a correlated `IN` that may fail is a condition, found by the interval index, in place of a key. That costs time: on three workers of 128 MiB,
19 s against 12, and 71 against 14 with 70% of the rows under one key (one run each).

Of ten drawn queries that had failed, five still do. In 15 minutes `make drawn-queries` then got through 2,893 jobs. None gave a wrong answer, and three failed on an overflow
where DuckDB answers: 356/1 on small tables, and 83/9 and 107/12 on large ones. A join's keys are computed for all rows, where DuckDB may skip a side.
The two queries whose columns differ show a bug of DuckDB's: `a JOIN b USING (k)` has one `k`, but two if it is anti-joined to another join by `USING (k)`.

## Faults

The first runs of queries under faults found two bugs. Workers of 64 MiB were killed while they spilled, which ended with the fixes for small workers in spilling joins.
And a long share had come to be compressed, but another rank read it as plain JSON, which failed the job. 24 further draws then passed.

## What held

Files as pandas, Polars, Spark and Hail have them (pyarrow wrote the last two); 1 to 40 workers, the grid, an output on S3, the exchange through the store, and partitions of a sorted output.
At 128 MiB: groups, `DISTINCT` and sorts of 5 million rows with a hot key, rows of 384 KB, and ranges of 5 million by 3 million.

## What was left

- [Long sort keys that begin alike](bugs/long-sort-keys-that-begin-alike.md).
- At 128 MiB a spilling query refuses rows of 1.9 MB, and joining eight copies of such a string killed the workers. The values between an expression's steps are not counted.
- Nor are the ranks of bounds that fit no word. With 3 million such intervals the peak was 109 MiB for strings, and 126 for `UBIGINT`.
- A partition column that is a key keeps its type, as in DuckDB. `chrom=1/` against `chr1` thus fails, which is better than matching nothing.
- Grouping, a union or a shared limit turns the null type into `INTEGER`. It did turn `JSON` into `VARCHAR`, until [a later review](buffers-and-files-reviewed.md).
- A worker that dies before its hello costs 10 s, since no platform tells of that. One drawn query that seemed to hang had a large join below a limit with many uses, and now ends.

## Tests that had been changed

Sorting rounded floats by their full value too is as strict, and counting a stop for each round is stricter. A timeout in DuckDB counts against us.
Accepting a failure that DuckDB has only without its optimizer is looser, but within what docs/sql.md says. The test of a sort's places ignored its fullest 100 buckets.
It now bounds the fullest too, at what the rule gives, which is far above the 25 that was first hoped for.
