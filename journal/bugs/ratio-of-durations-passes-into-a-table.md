# A ratio of durations was refused, or committed unconverted

`ms / s` was refused for a directory, and committed to a Delta or Iceberg table as 1,000 times the true ratio.

**Found by.** The refusal was a known cost of [an earlier fix](durations-are-still-converted-twice.md). We saw the commit while moving that check, and an independent test of column meanings found it too.

**Cause.** The check lay behind the early return for tables.

**Fix.** The binder has the check. It first binds a query with true ratios. If one of those meets a factor, as in `ms / s / 1000`, it binds the query again with stored numbers, under the earlier rule.
A true ratio may meet only NULL, 0 and its like, since `ms / s = 1000` may be a conversion too.

**Tries that failed.** Binding with stored numbers first refused `ORDER BY ms / s` before it knew that no factor would come. Converting at the output, on paper, is wrong behind `round` and `//`.

**Cost.** Some queries are bound twice. `ms / s * 100` and `ms / s > 1` are still refused.

**Tests.** `test_a_ratio_of_durations_that_meets_no_factor_is_the_true_one` and the one after it in `python/tests/test_meaning_edges.py`.
