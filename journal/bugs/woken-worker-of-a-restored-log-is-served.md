# A woken worker's calls were served in a restored log's attempt

After a log was restored and a standby of the frozen run took over, a worker that woke could call the new workers and answer them, with state from a round in no log.

**Found by** a review of what [an earlier fix](restored-log-still-adopts-a-frozen-runs-workers.md) had left. It was not shown on real processes.

**Cause.** Such a worker has the right job, run and attempt, and may have the higher incarnation. Only a coordinator compared the attempt's opener. A stream of other bytes makes the round's totals differ, but calls have no totals.

**Fix.** The sum in each request and reply also covers the name of the coordinator that opened the attempt. A request of another history is dropped, and so no reply comes from one.

**Not chosen.** The opener in the link's identity: links outlast attempts, so all would have to be made anew for each.

**What is left.** Such a worker can still hold a round up until a coordinator dismisses it.

**Cost.** None.

**Test.** `TestNoCallPassesBetweenTwoHistoriesOfAJob` in `internal/exchange`.
