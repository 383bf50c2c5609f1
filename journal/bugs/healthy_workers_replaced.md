# The simulator allowed one wrong verdict on a straggler in 250 seeds.

**How it showed.** An independent review ran 2,000 seeds without the allowance, and found a worker that was replaced when all were slow alike.

**Cause.** The same [short patience](clean-run-replaces-a-healthy-worker.md) that cost workers in clean runs.

**Fix.** The longer one. The simulator now fails on any other such verdict than the one below, and names the seed.

**Test.** The `TestSeeds` tests in `internal/sim`, with `-seeds 2000`.

**Cost.** As in that entry.

**Open.** When all links become slow while most workers are idle, those that are at work can be replaced. An idle worker moves no bytes, so its heartbeats are the same whether its link has become slow or not.
The coordinator therefore sees exactly what it sees of a true straggler that the others wait for, and that one must be replaced. No rule on these heartbeats can do both.
Only traffic that idle workers sent in order to measure their links could tell the two apart. We have not added that, since a wrong verdict costs one replacement, and the rank's next verdict takes four times as long.

If all links begin to lose a fifth of their packets, the first worker to stall for long can be replaced before the others have [shown that stalls are usual](lasting-loss-replaces-every-worker.md).
Until then its heartbeats are those of a true straggler. `TestGapTheFirstToStallIsReplacedIfAllLinksBecomeLossy` shows that. [Three other ways](heartbeats-in-pairs-cost-healthy-workers.md) to such a verdict are closed.

`TestGapAWorkerIsReplacedIfAllBecomeSlowWhileTheOthersAreIdle` in `internal/coordinator/straggler` shows the first kind. So does `-run TestSeedsWithWorkThatChangesRank -first 2308 -seeds 200` in the simulator,
where one worker of five had been ten times slower than the others for 5 s when all became as slow. Among the first 10,000 seeds only that one may fail. Beyond those, `make simulate` lists as an expected failure
each verdict on a worker that became slow before a quarter of all, each of which has had fewer than ten heartbeats with a transfer since, and fails on any other.

**Since then.** This rule and its tests are [deleted](../one-rule-for-slow-workers.md). A join replaces no worker for being slow.
