# Workers that were slow alike were replaced, because their heartbeats came in pairs or their lag was old

**How it showed.** We slowed all links to 1 Mbit/s in mid-job, and recorded the heartbeats. In four runs of five by lookup, the rule replaced between three and six workers.

**Cause.** There were three.

- A full queue delivered heartbeats in pairs. The first had 0.8 s and no bytes, which counted as lag. The second had the bytes and no time, so it took no lag off.
- A worker that had been the only one at work kept its lag after the others had proved as slow, and one poor span then gave the verdict.
- Idle time counted as time behind, which we found by reading. A hold-up of 6 s, 8 s of rest and one slow heartbeat were enough.

**Fix.** A heartbeat that comes within 0.2 s of the last counts towards the next span. A worker whose transfers keep pace on average is not replaced.
Time behind counts only while a worker works or is waited for, and not while many are held up alike.

**Test.** `TestHeartbeatsThatComeInPairsCostNoWorker`, `TestALagIsNotHeldAgainstAWorkerOnceTheOthersProveAsSlow` and `TestTwoShortHoldUpsCostNoWorkerWhateverLiesBetweenThem` in `internal/coordinator/straggler`.

**Cost.** In 24 recorded runs with one lossy link, the verdict came up to 3 s later, and mostly at the same time.

**Tries that failed.** Counting no idle time at all, or only breaks of up to 2 s. A lossy link often waits for longer than that itself, and in one run it was found 8 s later.

**Since then.** This rule and its tests are [deleted](../one-rule-for-slow-workers.md). A join replaces no worker for being slow.
