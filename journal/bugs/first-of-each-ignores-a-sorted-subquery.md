# The first of each group ignored a sorted subquery

`DISTINCT ON`, `any_value` and a correlated `LIMIT 1` over `(... ORDER BY quality DESC)` gave each gene's least id, and not its best row.

**Found by** an independent review of the SQL binder.

**Cause.** Only `list` and windows were refused over a sorted subquery. The others went by the values, and the sort was dropped.

**Fix.** [The order of a subquery](../order-of-a-subquery.md) becomes the order of each such call. So `list` and `row_number()` are answered there too, and aggregates over `unnest([3, 1, 2])` go by the list's order.

**Cost.** The calls keep the order's keys beside each value.

**Test.** `TestWhatPicksAmongRowsFollowsASubquerysOrder`, `TestTheElementsOfOneListKeepTheirOrder` in `test/queries`.
