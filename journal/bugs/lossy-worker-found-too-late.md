# A worker on a lossy link was sometimes found only just before its job ended

**How it showed.** In 42 recordings of our own test `a-straggler-on-a-lossy-link` with verdicts put off, three verdicts came within 4 s of the job's end. On a quieter machine the job is shorter still.

**Cause.** A verdict needed a heartbeat in which the worker was slow at its own work. But a lossy link often only waits for what it is sent, in one run for 6 s, while the others wait for it.
And a moment at just over half the usual rate took as much off its lag as a stall had added. So the lag went back to zero, and the patience began again.

**Fix.** Once the patience has run out, a worker that waits and is waited for is replaced too, unless its transfers keep pace. What comes off a lag grows from nothing at half the usual rate to the whole span at that rate.

**Test.** `TestALossyLinkIsReplacedWhileItWaitsAndIsWaitedFor` and `TestMomentsAtHalfTheUsualRateDoNotMakeUpForStalls` in `internal/coordinator/straggler`.
In 82 recordings the smallest margins are 3, 4 and 5 s, and the median is 14 s. Without the second change they are 1, 1 and 2 s.
Little more can be gained: the luckiest of those jobs ended after 20 s with nobody replaced, and its fault and the patience alone take 14 s.

**Cost.** A healthy worker's lag lasts longer. Of 12 recordings in which all links are lossy, 3 have a wrong verdict, where without the second change 1 has.

**Tries that failed.** Asking for less lag, which gained little. Taking no lag off while anybody waits for the worker, which replaced healthy ones in recorded clean runs.
Replacing one that waits whatever its transfers: the simulator then replaced a worker after all had proved as slow.

**Since then.** This rule and its tests are [deleted](../one-rule-for-slow-workers.md). A join replaces no worker for being slow.
