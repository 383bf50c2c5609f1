# Aggregates whose results do not depend on the order of arrival

**Problem.** Work is done twice after a death, and rows reach a group's worker in any order. So every aggregate must give the same bits for any order and any division of its rows.
DuckDB's `list`, `first`, `arg_max` and Welford's variance all depend on the order. And a median needs all of a group's values, which may be more than a worker holds.

## Lists and picked rows: records

A row becomes a record of bytes (`expr/record.go`): the keys of the `ORDER BY`, then the value, in a form that compares as the values do and can be decoded. Equal records cannot be told apart, so sorting them leaves no trace of arrival.
`list` sorts a group's records, and `first`, `arg_min` and `any_value` keep the least. One encoding serves every type, also structs, lists and maps.

- The key that sorts had to be extended. It makes one value of 0 and -0, so the sign follows in a byte. The first decoder forgot that this key also moves negative floats by one, and gave -2.2499999999999996 for -2.25. The test of edge values found that at once.
- **Sorting each list by its own values was wrong**, and was noticed before it ran. In DuckDB the nth elements of `list(a)` and `list(b)` are of one row, and users rely on that. So the binder gives all such calls of a grouping the same further keys. That costs n keys for each of n calls.
- `first(x)` without an order is refused. DuckDB follows the file there, so any answer of ours would look right and differ. Over a sorted subquery it was refused too, as was `list(x)`. Both now [follow it](order-of-a-subquery.md).
- A group's state is sent on at 64 KiB. Holding more saves nothing, and one long row would be too large to travel.

## Variances: exact sums

| Option | Same bits in any order | Variance of 2^53 - 3, - 2 and - 1 |
|---|---|---|
| Sums of x and x² in doubles | No | All digits cancel |
| Welford's method, with Chan's merge | No | Nearly right |
| The two bins of [a sum of floats](sql-sums-of-floats.md) | Yes | They keep 63 bits at worst, and a square has 106 |
| **Products as integers, in four digits of 64 bits** | Yes | Exact |

Only the last was built. The result is worked out in `big.Float` and rounded once. That was expected to be the cost with many groups, but a profile gave it about 4%.
The cost was the state: 72 bytes for each sum, sent for groups of one row. A state now keeps its first row as it is, and begins its sums at the second.
`stddev` of 10 million rows in 2 million groups went from 10.7 to 7.4 s of CPU, where `avg` took 6.0 to 7.7.

An exact result can differ from DuckDB's where that matters to a test: a drawn `round(var_pop(x), 5)` gave 1.98438 for 1.984375, and DuckDB 1.98437.

## Quantiles of a group that no worker holds

A group's values are kept as words, 8 bytes each, and the quantile is selected by counting in 256 parts of their range. Nothing is sorted or copied, so the footprint that is reserved for the set covers it.
That fails for `SELECT median(x)` of a large table. The options:

| Option | Why not |
|---|---|
| Group by the value first, and keep counts | No help for doubles, which hardly repeat |
| Sort, and take the row at a number | No operator knows a row's number in its table, and it moves every row twice |
| Histograms of the key's bits | Four to six passes, each with a join |
| **Bracket, then count** (`expr/bracket.go`, `flow/quantile.go`) | Chosen: two passes, and only existing operators |

The first pass sorts each state of about 8,192 values and sends every 64th. From those, two values can be found that surely lie on either side of the quantile. They are joined to the rows by group. The second pass counts the values outside them, and keeps those between, about a 64th.
The two depend on where batches ended, but they are spooled once, and the quantile does not depend on them. If the counts ever show it outside them, the job fails.

The choice is made before the aggregate runs, by counting the groups, and only if the input alone is too large. Choosing after a worker has run out of room would save that count. But by then a join's rows may survive only as partial states.
With two workers of 128 MiB, two quantiles of 10 million doubles took 1.25 s and 54 MB.

**Limits.** A group may have about 64 times a worker's room, and less if it is a small share of each batch. Strings and numbers of over 18 digits have no second pass.

DuckDB interpolates as `fma(low, 1 - d, high * d)`. Of seven formulas that was the only one that gave its bits in 400 of 400 trials; the plain one gave 350.
