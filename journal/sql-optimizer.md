# From a bound query to a plan

The binder's tree follows the text. Run as it stands, TPC-H's query 7 would join six whole tables and then keep 2 pairs of nations in 625.
`internal/engine/optimize` pushes conditions down, orders joins and drops what is not read. These decisions were not obvious.

## Conditions that may fail

`WHERE CAST(b.s AS INTEGER) > 5` over a join succeeds if only the rows with no partner have a bad `s`. Pushed into the scan, it fails.

| Option | Result |
|---|---|
| Push everything | Fails queries that are right as written |
| Push only what cannot fail | Any sum of integers may overflow. `pos BETWEEN start - 1000 AND stop + 1000` would stay above later joins, and its own join would be quadratic in a chromosome |
| **Leave it, and push a copy that cannot fail** | Chosen. It costs a second test of the rows that pass, and their columns travel as far as the original |

The copy is `expr.Lenient`. At first it was always the condition, taken as true where it fails. That hid a range's bounds from the interval index, so a comparison of sums
was computed with twice the bits instead, until [the index saw through the copy](sql-review.md). Passing a whole batch if one row fails would be faster than trying its rows one by one, but a morsel must give the same
rows whoever makes it, however its batches are cut.

DuckDB 2.0.1 does push that cast, and fails. We follow it for keys: an equality between two inputs is computed for all their rows, since as a condition it could take quadratic time.
Several drawn queries that failed here and not there had a `LIMIT 0` or a constant that is false, under which DuckDB runs nothing. Now nothing is read under those here either.
What remains is that DuckDB skips one side of a join if the other turns out to be empty.

We also overlooked that `date < DATE '1995-01-01' + INTERVAL 1 YEAR` casts the column to a timestamp, which may overflow. So such filters, which are common in TPC-H,
stayed above their joins and cast every row. The comparison is now made between dates.

## The order of joins

Dynamic programming is out of reach at 256 tables, and would need a second method beside it. So there is only the greedy one: always make the join with the
fewest rows. That lets small tables filter each other first, and the large one meet the most selective first. Left, semi and anti joins take part as tables that
can only be attached to the ones that their conditions read.

It needs the number of keys, which footers lack. A sample is 8 runs of 8,192 rows. Chao and Lin's estimator assumes independent draws, and in a table that is
sorted by a key that repeats, no key is drawn just once, so it would see only the keys that were drawn. Counting equal neighbours as one draw mends that. On 60 million made-up rows:

| Keys | True | Estimate |
|---|--:|--:|
| Unique | 60,000,000 | 59,992,684 |
| Sorted, four rows each | 15,000,000 | 14,992,684 |
| Random | 8,000,000 | 6,775,619 |
| Random | 100,000 | 99,414 |
| Random | 25 | 25 |
| Sorted, like chromosomes | 20 | 8 |

A key whose parts come from two tables was at first given the product of their counts. Query 9 at scale 1 then had 2,867 rows after its first join of
`lineitem`, where about 320,000 pass. The count is now at most the rows of the largest of those tables.

Filters after a join or a `HAVING` are guessed to keep a third. That can be far off: query 18's keeps a few in 100,000. In `examples/night/burden.sql` the guess put the largest
catalogue first, so it no longer counts in a left join's favour.

Copies of a condition can double at each subquery, so all copies share one budget of 2^20 terms. Past it, conditions stay where they are.

## Selective joins that cannot be broadcast

Query 4 holds 570,000 orders and must learn which have a partner, so ranks asked each other of 38 million keys, nearly all in vain. If at most a quarter of the probe rows
are expected to match, `flow` now broadcasts just the build keys first. CPU seconds at scale 10 on 8 workers, in alternate runs on a machine whose load was over 100:

| Query | Before | After |
|---|---|---|
| 4 | 7.1, 6.8, 6.4 | 6.0, 5.2, 5.2 |
| 10 | 13.3, 18.4, 17.8 | 18.1, 13.1, 12.8 |
| 5 | 13.2, 7.5, 6.7 | 7.5, 6.7, 7.4 |
| 9 | 25.7, 19.9, 11.7 | 22.6, 18.4, 14.2 |

Only query 4's gain stands out from the noise, and it is less than we expected: it still takes three times DuckDB's CPU.

## count(DISTINCT)

A set of values in each group's state would need its own way to spill. Instead the rows are grouped by the value too, and those groups are counted, so nothing is new
in the engine. Sums, counts, minima and maxima ride along, and so do filters: at first each `FILTER` took a pass of its own, and `burden.sql` ran its joins twice. An average would be rounded twice, and a second distinct value needs other groups, so each of those
reads the input again, and a last grouping brings the passes together. An operator that repeats each row for each pass would spare those scans. It was not built or measured.

## How it is checked

`test/queries` spells each plan as SQL and has DuckDB run it beside the query's text. The tables' sizes are drawn between 1 and 10^9 rows, so that tiny tables meet every order and build side.
It also runs drawn queries as jobs. DuckDB writes those tables, and none had zoned timestamps in nanoseconds, as pandas writes them. Files from pyarrow showed that
expressions took those for microseconds, and gave the year 51972. They now have a type of their own, which `test/expressions` draws.
