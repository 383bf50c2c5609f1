# A join that worked failed for want of memory once a filter dropped 5% of it

**How it showed.** An independent review filtered out the first rows of each file of the larger table.

**Cause.** The pilot sample reads the first rows of row groups. None passed, so the larger table was taken for the smaller and held. When it overflowed, the other was never tried.

**Fix.** When spreading keys cannot cure an overflow, the tables change sides, unless the other has failed in as much memory or is not expected to fit. Nothing has been written by then. Workers drop what they had cached of the old sides, and the new build saves its grids even if there are none, so that a replacement does not route by the old ones.

**Test.** `TestTheOtherTableIsHeldIfTheOneThatSeemedSmallerDoesNotFit` in join.

**Review.** 288 drawn joins were made to begin with the wrong table: every kind and both plans, with deaths, lost checkpoints, and resumes with the same or more memory.
All were exact. The opposite mistake, [first rows that all pass](filter-whose-first-rows-pass.md), still refused a job.

**Cost.** Such a job first spends one to four builds on the wrong table. A job in which neither table fits may fail some rounds later than it did.
