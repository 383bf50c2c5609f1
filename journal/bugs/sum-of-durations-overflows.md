# A sum of durations overflowed

`sum(wait) / 1e9` failed for a total above 292 years in nanoseconds.

An independent test of the fixes to [column meanings](../meaning-in-the-type.md) found it.

Every sum was cast back to 64 bits at once, so that readers would take it for a duration. It now keeps 128 bits until it is written.

**A sum that is written** still failed, though 08eb69c1 gave its number. An output's type is fixed before any row is read, so at first the footers decided. A duration's meaning carried a bound on its integers, and a sum's was that times the rows of the query's tables. If it fitted in 64 bits, the sum was a duration. Otherwise it was a number of its units, as in DuckDB.

| Other options, reasoned only | Why not |
|---|---|
| Always write a number | Every small sum would lose its unit |
| Begin again with the wider type after an overflow | Earlier rounds have saved files of the other type |
| Multiply the tables' rows, for a join | Nearly every sum over a join would be a number |

Our first version counted `x + x` once when both were one expression, which the test showed.

That bound was wrong both ways. A large table with one long duration got numbers, and a join that gave more rows than its tables have still overflowed.

**Now the sums decide.** The result goes to the store with 128 bits, a second step looks for a sum that does not fit, and only then is the output's type chosen: [choices that wait for a count](../choices-that-wait.md). The bounds are gone.

**Cost.** A query that writes a sum of durations has two more steps, which read its result. If one sum does not fit, all of that query's sums are numbers. `sum(wait::BIGINT)` has one type always.

Shown by `test_a_sum_of_durations_is_a_duration_just_if_all_fit` and the test before it in `python/tests/test_meaning_edges.py`.
