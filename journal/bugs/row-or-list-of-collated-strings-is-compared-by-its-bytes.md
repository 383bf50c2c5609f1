# A row or a list of collated strings was compared by its bytes

Under `UTF8_LCASE`, `(a.g, a.k) = (b.g, b.k)`, `count(DISTINCT (g, k))` and `g IN ['X']` compared bytes, and lost rows.

**Found by** an independent review of the SQL binder.

**Cause.** A computed list or struct has no meaning for its parts, and the check of what may go into one overlooked collations.

**Fix.** Values in parentheses are only compared or counted, so their strings are folded first. Any other list, struct or map refuses a collated string, as it does a duration.

**Cost.** `list(gene)` needs a cast to VARCHAR. It used to run, and its elements silently lost their collation.

**Test.** `TestACollationIsKeptOrRefused` in `test/queries`.
