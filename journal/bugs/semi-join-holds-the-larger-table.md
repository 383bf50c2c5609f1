# A semi join of a small table with a large one failed for want of memory

**How it showed.** In an independent review, each file of the large table began with one placeholder key.

**Cause.** The pilot sample saw only that key, so the table was expected to combine into a few rows, and was held. When it overflowed, the other was never tried.

**Fix.** [The tables change sides](filter-makes-the-larger-table-the-build.md).

**Test.** `TestTheOtherTableIsHeldIfTheOneThatSeemedSmallerDoesNotFit` in join.

**Cost.** The builds that are given up first.
