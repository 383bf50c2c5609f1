# Subqueries, set operations and grouping sets are joins and groupings

**Problem.** Eight of TPC-H's 22 queries were refused, and most of TPC-DS: they have scalar subqueries, `NOT IN`, joins without an equality, `INTERSECT` or `ROLLUP`.
An operator for each would have had to spill, to be divided among workers and to survive their deaths. Joins and groupings already do all that.

**Decision.** The binder rewrites them all. The workers gained one function, which fails if a count is over 1, and no operator.

| Written | Becomes |
|---|---|
| A join without an equality | A join on a constant key. It has few keys, so its smaller side is broadcast, and is cut into pieces by rows if it does not fit |
| A scalar subquery | A grouping by the correlation's keys, with `count(*)` and `any_value`, and a left join. With `ORDER BY ... LIMIT 1` the aggregate is `first` |
| One with aggregates and no `GROUP BY` | The same without the check. Its `SELECT` and `HAVING` are computed after the join, where a missing count is 0 |
| `EXISTS` as a value | A count for each key, and a left join |
| `IN` as a value | A left join with the distinct values, and another with the counts of rows and of NULLs, which decide between NULL and false |
| `NOT IN` in `WHERE` | An anti join, and the same counts |
| `UNION`, `INTERSECT`, `EXCEPT` | A `UNION ALL` that marks the first part's rows, and a grouping by all columns. A join would not match NULLs |
| Grouping sets | A join with a list of the sets, and one grouping. If every aggregate can be rolled up, the rows are first grouped by all groups |

Some details decide whether the answer is right, or comes in time.

- The check for one row is an expression that may fail. In a correlated subquery it stands after the join, since a key that no outer row has may well have two rows.
  In any other it stands before the join. After it, the outer condition could fail too, and so could neither be a key nor move below other joins.
- The empty grouping set has a row even if the input has none. So it gets one row of NULLs, which every aggregate's filter leaves out. A second grouping would have read the input again.
- The order of joins takes one without a key last, unless a side is sure to have at most one row. An estimate of one row is not enough, since every estimate is at least 1, and a wrong one would make a product of two tables.

**A correlation that is no equality**, such as the calls within each gene, joins the subquery with the distinct values that it borrows (`sql/domain.go`). Their bytes are then its one key, in which NULL equals NULL and 0 is not -0, and all the above applies.
That reads the outer query twice. If it groups, limits or has a window, two copies might differ, and a row would miss its value without an error. So it is then spooled once.
After `GROUP BY` and in `ON` it is refused, since the rows that it would be joined to are not known where it is bound. With the generator changed to give every subquery such a comparison, 10 seeds of drawn queries agreed with DuckDB.

**Not chosen.** None of these was built or timed.
- A mark join, which DuckDB has for `IN` and `EXISTS`. It would read the subquery once. But every way of dividing a join would have to carry the mark and the NULLs.
- `INTERSECT ALL` and `EXCEPT ALL`. They must repeat a row by a count, which no operator does. They are refused.

**The test.** The drawn queries have all of these forms, and `test/queries/subqueries_test.go` has the corners. All 22 of TPC-H gave DuckDB's answers at scale 3, with the texts of DuckDB's `tpch` extension, which are not in this repository.
Of TPC-DS's 99 at scale 0.1, 82 did. Two more differ in the name of a `substring` column, which DuckDB 1.5.5 spells with `main.`, and the other 15 have windows. [All 99 do now](windows.md#what-it-costs).

**What was slow.** Computing a subquery for every key is a waste if the outer query has few. TPC-H's 17th averaged over all parts, and then used a thousandth of them.
So the optimizer looks for a filtered table from which the other side takes the key, and puts a semi join with a second scan of that table below the grouping (`optimize/reduce.go`).
It must propose that before the tables are sampled, and withdraws it if the filter turns out to leave over an eighth of the keys.

| CPU seconds at scale 3, two workers, one run each on a busy machine | Without | With | DuckDB |
|---|--:|--:|--:|
| 17 | 5.36 | 1.44 | 0.85 |
| 20 | 2.55 | 1.50 | 0.91 |
| 2 | 0.87 | 0.95 | 0.32 |

Ten queries that were written to find cliffs, on the same tables and one worker, led to two more changes.

- A `CUBE` of three columns with an `avg` took 16.2 CPU seconds and DuckDB 1.7, since `avg` has no rollup and every row was repeated eight times. With `sum` it took 0.6. So a mean is rolled up as its sum and its count, and divided as the aggregate does.
  With `DISTINCT`, a variance or a quantile, every row is still repeated for each set.
- `EXISTS (SELECT 1 FROM supplier WHERE s_acctbal > c_acctbal + 5000)` was stopped after 25 s, and I took that for a test of every pair. That was wrong: the benchmark had been waiting for DuckDB, and our index answered in 0.43 s.
  But `<>` has no index. With 450,000 rows on each side and 25 keys, an `EXISTS` by `<>` was stopped after 12 s.
  A semi or an anti join by one comparison therefore takes only the least or the greatest value of each key, or both for `<>`, if a key has 16 rows or more (`optimize/extremes.go`). The two queries then take 0.27 and 0.54 s.
