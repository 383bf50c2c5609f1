# Four cliffs of SQL

CPU-seconds of single runs, on TPC-H's tables at scale 1 and 8 workers. About 0.85 of ours start the job.

| Query | Before | After | DuckDB |
|---|--:|--:|--:|
| 25 nations left-joined with 6 million items by `>` | 28.5 | 2.2 | 1.2 |
| 10,000 suppliers with 1.5 million orders by `<` | 4.0 | 1.1 | 0.7 |
| `NOT IN` under `OR`, seven deep, on 25 rows | 30.9, in 255 rounds | 1.5, in 21 | 0.02 |
| `ROLLUP` of three columns that counts 10,000 distinct values | 16.0 | 4.3 | 3.1 |
| The same with 1.5 million | 17.8 | 15.8 | 3.5 |
| A `CUBE` with 18 million groups | 22 to 36 | 18.2 | 4.8 |
| A `CUBE` with a variance | 7.9 | Unchanged | 0.3 |
| `list_contains` of a subquery's list of 100,000, for 25,000 rows | 8.7 | 2.4 | 1.3 |
| An element of that list | 6.5 | 1.1 | 0.05 |
| Its length, for 250,000 rows | Stopped after 25 s | 4.9 | 0.08 |

## An outer join whose kept side is the smaller

Match flags belong to keys, so with a condition they cannot say which build rows have a partner. Such a join was swapped, and with few keys every rank then held the large table.
That is also "each gene with the calls in it". Flags for rows would have to be saved, told again after a death and dealt, like those of keys.

Instead the pairs are made twice (`flow/witness.go`). The second time gives only the bytes of what the join looks at in the build row, and is grouped. An anti join with those groups finds the rows without a partner.
Rows that are alike in those bytes have the same partners. A key of the values would not do: `x / zero` tells 0 from -0.
It costs at most about twice the inner join, whatever the estimate of the pairs, so only the sizes of the inputs decide.

We overlooked that a `LIMIT` stops the first making and not the second. The test with 10^11 pairs hung, and such a join is now swapped as before.

## Nested NOT IN

Each level uses its subquery twice. The copies come out of the optimizer alike, so [sharing](cpu-of-queries.md#a-fourth-look) whatever has a grouping below it makes the steps linear. Planning still doubles, up to the limit of 1,024 scans.

## Grouping sets

With one `DISTINCT` argument, the rows are now first grouped by all groups and that value. That helps only if values repeat.
What is left is the price of a group that is sent: about 500 ns with three strings, of which hashing and comparing them three times is half, and the exchange's copies a quarter.
Two ways on were not built. Rows that are placed by the distinct value alone could finish all sets within one bucket. And an aggregate whose result is its partial state would let a variance or a median roll up.

## A list that all rows have

A join copied the list for each row, since only strings can be dictionary vectors. So it travels as one string, and a kernel decodes that whenever it differs from the last (`expr/folded.go`).
Each row still pays for a pass over those bytes when its batch has just a row or two. The cure is a constant that a worker binds from a broadcast, which would take a new input for `Compute`, `Filter` and conditions.
