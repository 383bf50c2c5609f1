# A subquery by a collated key panicked after a ROLLUP

A correlated subquery by a collated group ended in "lost column 0" after `ROLLUP`, and one by `k + 1` was refused after `GROUP BY k + 1`.

**Found by** an independent review of the SQL binder.

**Cause.** Each borrowed column was replaced by the number of its group's column. A group may be an expression, and so may what stands for it.

**Fix.** The subquery's conditions are rewritten in terms of the groups, expression by expression. A borrowed column that is left is refused.

**Cost.** None.

**Test.** `TestACollationIsKeptOrRefused`, `TestASubqueryMayUseAnAliasOrAGroup` in `test/queries`.
