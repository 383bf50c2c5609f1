# A worker that was short of CPU could finish its job before it was found

**How it showed.** Our own test `a-straggler-short-of-cpu` failed once in five runs, because nobody was replaced.

**Cause.** That run's heartbeats were not recorded. In 22 others the throttled worker's came about a second apart, and each counted for at most 0.8 s. The patience of 12 s therefore
ran out only 17 to 23 s into a job of about 29 s.

**Fix.** A heartbeat counts for up to 2 s of the time behind. For the lag it still counts 0.8 s at most, so a pause is still no slowness.

**Test.** `TestRareHeartbeatsDoNotLengthenThePatience` in `internal/coordinator/straggler`. On those 22 recordings the verdict now comes at 14 to 20 s.

**Review.** The heartbeats were rare for a reason. A worker sent one at every fourth tick of a timer, and a process that is stopped misses all ticks but one. So four pauses passed between
two heartbeats, up to 2.7 s in 28 recordings, where 3 s would have had the worker replaced as frozen. A heartbeat now goes by the clock: `TestAHeartbeatThatIsDueGoesOutAtTheWorkersNextTurn` in `internal/worker`.
In 26 more recordings the longest gap was 1.5 s, and the verdict came at least 10 s before the job's end.

**Cost.** One more wrong verdict in 22 recordings in which all links were slow, lossy or cut alike.

**Since then.** This rule and its tests are [deleted](../one-rule-for-slow-workers.md). A join replaces no worker for being slow.
