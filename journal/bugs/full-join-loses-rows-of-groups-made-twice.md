# A full join lost rows of groups that it made twice

A full join with a condition lost rows if the condition read the sign of a group's zero.

**Found by.** A review of the planner gave the lead: such a join is run as two, and each computes both inputs.

**Wrong guess.** The lead was about sums of floats. Those have [the same bits in any order](../sql-sums-of-floats.md), and 20,000 of them all matched.

**How it showed.** `0` and `-0` are one group, and the first to come stands for it. With that value's text in the condition, the output had 16,717 of the right side's 20,000 rows. One half had found no pair for the others, and the other half a partner.

**Fix.** Groups below such a join go to the store once, and both halves read them there, as for a limit. Always giving `0` was rejected: DuckDB gives `-0` for a group that has only that.

**Cost.** The groups are stored, in place of being made twice.

**Not tried.** Several different `count(DISTINCT)` also read their input once each, so they might see two signs of such a zero.

**Test.** `TestBothHalvesOfAFullJoinWithAConditionSeeTheSameGroups`.
