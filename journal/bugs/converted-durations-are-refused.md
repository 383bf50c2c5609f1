# Durations that were converted by hand were refused

`100 * (ms / 1000) / s` was refused, though 08eb69c1 answered it as DuckDB does.

**Found by.** An independent test of the fixes to [column meanings](../meaning-in-the-type.md).

**Cause.** All factors were multiplied into one, so another factor hid the conversion, and a column made it unknown. A quotient also still counted as a duration when it became text or was squared. It was never released.

**Fix.** Factors below and above 1 are kept apart, and only those that lead towards the other unit count. A quotient is a number for any function. A ratio may meet NULL or 0 before its factor.

**Cost.** `ms / 1000 * 1000 = s` is no longer refused, and compares the numbers, as DuckDB does.

**Test.** `test_other_factors_do_not_undo_a_conversion` in `python/tests/test_meaning_edges.py`.
