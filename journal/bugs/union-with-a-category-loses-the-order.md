# Categories lost their order in a union with one of themselves

The `max` of low < mid < high was `mid` after `UNION ALL SELECT 'low'`.

**Found by.** An independent test of the fixes to [column meanings](../meaning-in-the-type.md).

**Cause.** A constant of a subquery, or a `CASE` of constants, counted as any text.

**Fix.** Such a value's meaning lists its strings, and each is admitted as a constant would be. Marking the order as lost was rejected: it would refuse `UNION ALL SELECT 'total'`, which is rightly text.

**Cost.** None.

**Test.** `test_categories_keep_their_order_beside_their_own_constants` in `python/tests/test_meaning_edges.py`.
