# A join against an empty table crashed every worker once its round was planned again

**How it showed.** An independent review made the only round of such an anti join outlast its worker. All workers then panicked, also on every resume, since the plan was in the log.

**Cause.** The first plan built and probed in one round. The second only probed, as an empty table needs no build round, but it kept the first plan's count of build rounds. Workers loaded a partition that nobody had saved.

**Fix.** Every plan derives that count from the saved rounds.

**Test.** `TestARoundThatIsPlannedAgainCountsNoBuildThatWasGivenUp` in join/internal/planner.

**Cost.** None.
