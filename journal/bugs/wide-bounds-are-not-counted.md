# A range join held its wide bounds once more, and nothing counted that

The index of a range join kept a copy of every bound that does not fit 64 bits, outside any budget.

**Found by** [a review of the SQL engine](../sql-review.md). With 3 million intervals of `UBIGINT`, a worker of 128 MiB reached 126. No kill was seen.

**Cause.** Such a bound is replaced by its rank among all partners' values, and the sorted values were kept to rank the rows that are looked up.

**Fix.** Those values may take 8 bytes for each partner, or 2 MiB. If they are more, a random half is dropped, as often as needed.
Values between two that are kept have one rank. The index then lets a few pairs too many through, and the whole condition is tested on each.

**Rejected.** Keeping every nth value: rows that alternate between two ranges would leave one range with none, and all of its pairs would be tested.

**Cost.** Those tests. In one run each on a busy machine, 3 million intervals on four workers of 128 MiB took 14 s before and after, and the peak fell from 102 MiB to 95. With 300,000 strings of 209 bytes it was 16 s before and 7 after.

**Test.** `TestWideBoundsAreNotHeldAgainAndStillRuleOutMostPartners`. `TestARangeJoinOnManyLongStringsIsExact` compares such joins with DuckDB's.
