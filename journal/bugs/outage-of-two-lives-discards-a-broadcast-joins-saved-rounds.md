# An outage of two lives discarded a broadcast join's saved rounds

A query whose inputs were silent for two lives of its workers discarded its saved output, and began again with a costlier plan.

**Found by.** An independent test of the core, with lives of 10 s and an outage of 35. A review of the design had foreseen it.

**Cause.** Each life counted as a try that was too long. At the second the planner gives a broadcast up, and at the third it divides a set.

**Fix.** Such a try is [disturbed](../disturbed-rounds.md): the next is smaller, and nothing is given up.

**Cost.** A round that is too long as well may now take seven lives to fail, where it took four.

**Tests.** `TestADisturbedRoundGivesNoStepUp` and `TestLivesThatAreSpentInAnOutageLeaveARoundAllItsTries`.
