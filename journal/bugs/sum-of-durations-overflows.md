# A sum of durations overflowed

`sum(wait) / 1e9` failed for a total above 292 years in nanoseconds.

An independent test of the fixes to [column meanings](../meaning-in-the-type.md) found it.

Every sum was cast back to 64 bits at once, so that readers would take it for a duration. It now keeps 128 bits until it is written.

**A sum that is written** still failed, though 08eb69c1 gave its number. An output's type is fixed before any row is read, so the footers now decide. A duration's meaning carries a bound on its integers, and a sum's is that times the rows of the query's tables. If it fits in 64 bits, the sum is a duration. Otherwise it is a number of its units, as in DuckDB.

| Other options, reasoned only | Why not |
|---|---|
| Always write a number | Every small sum would lose its unit |
| Begin again with the wider type after an overflow | Earlier rounds have saved files of the other type |
| Multiply the tables' rows, for a join | Nearly every sum over a join would be a number |

Our first version counted `x + x` once when both were one expression, which the test showed.

**Cost.** The type depends on the data. A large table with one long duration gets numbers, even if each group's sum would fit. So does `sum(wait * n)` for a column `n`, whose bound is not kept. `sum(wait::BIGINT)` has one type always.

**Open.** A join that gives more rows than its tables have can still overflow, and then fails: `test_gap_for_a_sum_of_durations_that_a_join_multiplies`.

Shown by `test_a_sum_of_durations_that_may_not_fit_is_a_number` in `python/tests/test_meaning_edges.py`.
