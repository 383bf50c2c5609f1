# Rounds that wrote groups amid deaths counted as no progress

A query that saved output rows in every round, and lost a worker in each, failed at its `--round-timeout` as one that gets no work done.

**Found by.** An independent test of the core, with a `GROUP BY` that writes for several lives. Sorts, windows and the unmatched rows of an outer join are written the same way.

**Cause.** A round with a death was progress only if `Plan.Done` changed, and that counts only rows that were read.

**Fix.** The next plan can say itself whether the round has stalled, in `Plan.Stalled`. The planner says that it has not whenever any of its work counts.

**Not chosen.** Taking any kept seal for progress. Keys that were told again are progress with no kept seal, and a program may keep seals that hold nothing.

**Cost.** None.

**Tests.** `TestARoundThatCountsAnythingIsProgressThoughNoMoreRowsAreDone` and `TestAProgramsOwnWordSaysWhetherARoundWasProgress`.
