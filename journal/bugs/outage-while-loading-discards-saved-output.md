# An outage while loading discarded saved output

One outage of the store, while new workers loaded their buckets, made a join discard its saved files, spill both tables and lose its order.

**Found by.** An independent test of outages, with lives of 14 s and an outage of 10. At a larger size the job took 167 s for 112.

**Cause.** The outage counted as time spent on loading, and `watchLoading` believed that one round.

**Fix.** It passes over a [disturbed round](../disturbed-rounds.md), which also has the options and the cost.

**Tests.** `TestADisturbedRoundGivesNoStepUp` and `TestTheProgramIsToldOfFaultsThatCostARankMuchOfARound`.
