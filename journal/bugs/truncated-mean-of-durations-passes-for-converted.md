# A truncated mean of durations passed for converted

`(a + b) // 2 // 1000 * 1000 < s` compared milliseconds with seconds, and lost rows.

**Found by** an independent test of the second fixes. DuckDB and 08eb69c1 compare the stored numbers too.

**Cause.** [Factors cancelled](truncated-duration-passes-for-converted.md) only if their whole products did. Here 1/2000 alone passed for the conversion.

**Fix.** If the factors that lead away from the other unit are exactly the conversion's inverse, they count against it, and the query is refused.

**What is left.** `ms // 1000 * 500` is taken for 500 times the seconds. Nothing in the query says otherwise.

**Cost.** None.

**Test.** `test_a_truncated_duration_keeps_its_unit`.
