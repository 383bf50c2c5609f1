# A key fails that DuckDB never computes

A join's keys were computed for all rows of both sides. DuckDB may skip one side once the other has turned out empty. So `ON n + 1 = k` could overflow here, where DuckDB gives no rows.
[The manual](../../docs/sql.md) allows that, and no answer is wrong. A side that the text alone leaves empty is [skipped already](../sql-review.md#failures-that-duckdb-does-not-have).

About one drawn query in 1,000 fails on a value that DuckDB does not compute, such as query 1 of seed 356. DuckDB also skips an operand beside one that is all NULL.
The test accepts such a failure only if [the query's text computes that value](../drawn-queries.md#when-a-query-may-fail).

We guessed that DuckDB's answer depends on the tables' sizes. It gave no rows for all 18 shapes that we tried.

**Fix.** If a query's key may fail, and the other side is expected to have at most 65,536 rows and is no whole table, that side is made first. If it is empty, NULL takes the key's place.
Having workers skip the key beside an empty broadcast would have cost no round, but covers only the probe side of broadcasts.

**Cost.** One more small step for such a join.

**Open.** A side that is expected to be larger, and the `join` command, which counts both tables' rows in one step. Storing every such side first would cost large joins far more than this is worth.

**Tests.** `TestAKeyIsNotComputedIfTheOtherSideHasNoRows`, and `TestGapAJoinComputesAKeyThoughAFilterLeavesTheOtherTableNoRows` for what is left.
