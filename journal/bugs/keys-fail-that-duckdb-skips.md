# A key fails that DuckDB never computes

A join's keys are computed for all rows of both sides. DuckDB may skip one side once the other has turned out empty. So `ON n + 1 = k` can overflow here, where DuckDB gives no rows.
[The manual](../../docs/sql.md) allows that, and no answer is wrong. A side that the text alone leaves empty is [skipped already](../sql-review.md#failures-that-duckdb-does-not-have).

About one drawn query in 1,000 fails on a value that DuckDB does not compute, such as query 1 of seed 356. DuckDB also skips an operand beside one that is all NULL.
The test accepts such a failure only if [the query's text computes that value](../drawn-queries.md#when-a-query-may-fail).

`TestGapAKeyIsComputedThoughTheOtherSideHasNoRows` shows it.
