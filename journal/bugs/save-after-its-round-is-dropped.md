# A goroutine's save was dropped once its round was saved

A goroutine that a step had left running could save state that no later round got, and the job succeeded.

**Found by** an independent review of the core. Release 08eb69c1 has the bug too.

**Cause.** [A late result](handlers-files-and-saves-are-lost.md) failed only its own round, and that had ended.

**Fix.** The worker keeps the failure, and reports it in place of its next checkpoint. A step that was cancelled or has failed is exempt, since its round is run again.

**What it leaves.** Nothing is told if that worker finishes no further round. A `Round` is valid only until its step returns.

**Cost.** None.

**Test.** `TestAGoroutinesSaveInALaterRoundFailsTheJob` in `test/api`.
