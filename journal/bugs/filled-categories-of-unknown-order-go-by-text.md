# Filled categories of unknown order went by their text

`max(coalesce(g, 'low'))` over a union of different ordered categories gave `mid`, though `max(g)` was refused.

**Found by** an independent review of the fixes to categories.

**Cause.** `admitting` took an error from `Categories` for a string that is no category, and made the column plain text.

**Fix.** The column stays ordered. It can be written and grouped, and ordering it is refused.

**Test.** `test_filling_does_not_make_text_of_categories_with_no_one_order`.
