# A goroutine's file was dropped while the next round was planned

If a goroutine that had outlived its step wrote a file while `Plan` ran, its worker was replaced and the job succeeded without the file.

**Found by** an independent test of the core. Release 08eb69c1 drops the file too.

**Cause.** Once every rank had finished, the coordinator took any failure for that of a replay.

**Fix.** [Such a result](save-after-its-round-is-dropped.md) is a failure of its own kind, which ends the job at any time before the commit.

**Not chosen.** To fail for any failure of the checkpoint's own worker. A handler that fails for a replay's call would then end a sound job.

**Cost.** The protocol has one more recovery action, `dropped`.

**In a round that serves** the first fix did nothing. There a worker cannot tell a goroutine's result from that of a handler which a replacement has called, and the coordinator ignored both for as long as `Plan` ran. It now remembers whether any step of the finished attempt can have run twice. If none can, the result fails the job, also just after the save. Otherwise the round is redone in place of being saved, and a goroutine that is late again then fails the job.

A first version failed the job in both cases, which would have ended a sound job whose replacement replayed a call while `Plan` ran. A panic in the late call was tried too: the workers were replaced, and the job succeeded without the file.

**What is left** is in [the next entry](goroutines-result-is-lost-in-a-round-with-a-replacement.md).

**Tests.** `TestAGoroutinesFileWhileTheCommitIsPlannedFailsTheJob` in `test/api`, and `TestALateResultThatAReplayMayExplainCostsOnlyTheRound` in `internal/coordinator`.
