# A label in GROUP BY spoiled equal literals

`SELECT 1 AS v, lag(x, 1) OVER ... GROUP BY 1, 2` was refused, since 1 was "not the same for all rows".

**Found by** an independent review of the SQL binder.

**Cause.** Every term with the shape of a group became that group's column, also a literal.

**Fix.** A constant that is in every grouping set stands for itself, with the type that its column would have.

**What did not work.** Leaving literals alone would change types. In DuckDB `tiny + 1` is an INTEGER once 1 is a group. And under `ROLLUP` the label must become NULL, so there it is still a column.

**Cost.** None.

**Test.** `TestAnExpressionIsTheSameHoweverItIsSpelled` in `test/queries`.
