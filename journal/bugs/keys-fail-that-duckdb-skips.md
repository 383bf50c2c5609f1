# A key fails that DuckDB never computes

A join's keys are computed for all rows of both sides. DuckDB may skip one side once the other has turned out empty. So `ON n + 1 = k` can overflow here, where DuckDB gives no rows.
[The manual](../../docs/sql.md) allows that, and no answer is wrong. A side that the text alone leaves empty is [skipped already](../sql-review.md#failures-that-duckdb-does-not-have).

About one drawn query in 1,000 fails on a value that DuckDB does not compute, such as query 1 of seed 356. We have not shown that all have this cause. `make drawn-queries` counts them as failures, so it does not pass.
Accepting every such failure would also hide a filter that was moved too far.

`TestGapAKeyIsComputedThoughTheOtherSideHasNoRows` shows it.
