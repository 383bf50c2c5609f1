# A goroutine's file was dropped while the next round was planned

If a goroutine that had outlived its step wrote a file while `Plan` ran, its worker was replaced and the job succeeded without the file.

**Found by** an independent test of the core. Release 08eb69c1 drops the file too.

**Cause.** Once every rank had finished, the coordinator took any failure for that of a replay.

**Fix.** [Such a result](save-after-its-round-is-dropped.md) is a failure of its own kind, which ends the job at any time before the commit.

**Not chosen.** To fail for any failure of the checkpoint's own worker. A handler that fails for a replay's call would then end a sound job.

**Cost.** The protocol has one more recovery action, `dropped`.

**Test.** `TestAGoroutinesFileWhileTheCommitIsPlannedFailsTheJob` in `test/api`.
