# An empty table refuses ordered categories

Ordered categories cannot be compared beside those of a table with no rows.

**Found by** an independent review of queries.

**How it shows.** Both tables have the same pandas ordered categorical, and tonight's has no rows. `max(g)` over `history UNION ALL tonight` is refused: "no one list of them is known". So is `a LEFT JOIN b ... WHERE a.g > b.g`: "can be compared only with ... a column that has the same".

**Control.** One row in the second table. The union also runs with the empty table first.

**Cause.** `readCategories` gives nil for a table with no rows. internal/data/table/categories.go `oneOrder` allows for `a == nil` but not `b == nil`. internal/engine/meaning/compare.go `ranked` counts that nil as a second order.

**Fix.** Add `case b == nil: return a, nil`. In `ranked`, skip an ordered column that has no rows.

**Also refused now, and exact before** (seen by hand): an all-NULL ordered categorical with no categories (`t.Rows > 0` gives errNoOrder); and sorted categories A < B < C in one file beside a file of plain strings C, A, B, whose dictionary is taken for an order.

**Test.** `test_ordered_categories_keep_their_order_beside_a_table_with_no_rows`.
