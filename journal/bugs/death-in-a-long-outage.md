# A worker's death failed the job if the store was down for over a minute

**How it showed.** A review of [the fix that bars replaced workers in the log](replaced-worker-gets-its-rank-back.md) killed a worker while the store refused writes.
Before that fix, a death alone needed nothing of the store, and the job finished once it was back.

**Cause.** The entry that bars a worker failed the job after a minute of tries, like a save. Beyond that, each successor gave up waiting after 30 s and counted as a launch that brought no worker,
of which six fail the job. And a coordinator that resigned from a silent store had a successor that failed the job if it met the same.

**Fix.** Such an entry is written again until the round times out. If workers have failed in the round, which then may need the store itself, it gets three tries, as their successors had.
A launch whose worker came does not count. A coordinator that then meets a silent store while it takes over resigns too, and the command starts others for up to `--round-timeout`.

**Test.** `TestAnEntryThatBarsAWorkerWaitsForAStoreThatIsDown` and `TestSuccessorsThatTireOfWaitingForTheLogDoNotFailTheJob`.
By hand, a job whose worker was killed finished after 240 s of 503s, and after 200 s of silence. No test in CI has the resignation during a takeover, which takes minutes to reach.

**Review.** Every takeover that met a silent store resigned, so any job whose store stayed silent failed only at `--round-timeout`, 20 minutes by default, and blamed "its workers or the store".
Now coordinators wait like that only if the one in charge resigned for a death that nothing else in the round had failed for, which it says by exit status 5. Otherwise the takeover fails the job with the store's error, as it used to.
An entry that a finished round is waiting behind gets three tries too. And a round that timed out behind an entry mostly said only how many ranks had a worker. It now gives the store's last refusal.
The tests are `TestASilentStoreIsAwaitedOnlyIfNothingButADeathNeedsIt`, `TestATakeoverThatMeetsASilentStoreFailsTheJobUnlessThatIsToWait`, `TestCoordinatorsWaitForASilentStoreOnlyUntilOneHasTakenOver` and `TestARoundThatTimesOutBehindAnEntrySaysWhatTheStoreSaid`.

**Cost.** If a worker dies in an outage that never ends, and no other needs the store, the job fails only at `--round-timeout`. If the store refuses, the workers are paid for meanwhile.
Until then, nothing tells that job from one whose store is about to come back.
