# When all links lost a fifth of their packets for good, the workers were replaced one after another

**How it showed.** An independent review let every link lose 20% for two minutes. Three jobs replaced 7 workers of 8, 8 of 8, and 4 of 4.

**Cause.** Under such loss connections stall in turns. At any moment only a few workers are slow, so the rule for many slow workers seldom applied, and the unluckiest stayed behind for over 12 s.

**Fix.** The patience has to outlast hold-ups that end by themselves, and the workers show how long those are. It is now eight times as long as a third of them have been behind and then caught up, and at most 48 s for that reason.
A worker that is outrun and crawls almost without a break gets no such time, so a slow link is found as soon as before.

**Test.** `TestThePatienceGrowsWhereManyHaveCaughtUpAfterHoldUps` and `TestAWorkerThatCrawlsWithoutABreakIsNotExcusedByTheOthersHoldUps` in `internal/coordinator/straggler`.
Of 12 runs that were recorded with verdicts put off, the old rule replaces a worker in 11, and the new one in 3. The factor was chosen on those recordings. [What remains](healthy_workers_replaced.md) is a known issue.

**Cost.** Where many workers have had hold-ups of over 1.5 s, one that stalls or is lossier than the rest is found after up to 48 s, not 12. That lasts for as long as those workers live.

**Tries that failed.** Denying that time to every worker that is outrun: under loss most are, for a while. Giving it to all of them: one recorded slow link was found at 65 s, not 38.

**Since then.** This rule and its tests are [deleted](../one-rule-for-slow-workers.md). A join replaces no worker for being slow.
