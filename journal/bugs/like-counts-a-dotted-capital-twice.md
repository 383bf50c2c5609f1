# `LIKE` counted a dotted capital twice

Under `UTF8_LCASE`, `'İzmir' LIKE '_zmir'` was false, unlike in Spark.

**Found by.** An independent test of the fixes to [column meanings](../meaning-in-the-type.md).

**Cause.** For equality `İ` is folded into `i` and a combining dot, and `LIKE` used the same folding. It was never released.

**Fix.** `LIKE` folds each character into one.

**Cost.** None.

**Test.** `test_like_takes_a_dotted_capital_for_one_character` in `python/tests/test_meaning_edges.py`.
