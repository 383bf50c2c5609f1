# Harmless goroutines failed a job, and a forgotten pipeline did not

A Go step that left a stopped ticker's loop, an idle pool or a debug server failed its job after 10 s if anything kept its `Round`. And two forgotten goroutines that passed rows to each other were cancelled as idle, so the job succeeded without their file. No release had the first of these.

**Found by** an independent review of [the wait for a step's goroutines](../goroutines-that-a-step-leaves.md), and by a second reading of it.

**Cause.** It read a profile, which does not tell a goroutine that waits from one that has just been woken. So it could neither let the first be nor see the second at work.

**Fix.** It reads their states from a dump, and fails a job only for goroutines that are at work. [The design's entry](../goroutines-that-a-step-leaves.md#the-second-version) has the cost, what that gives up, and a try that lost.

**Tests.** `TestHarmlessGoroutinesThatKeepTheRoundDoNotFailTheJob` in `test/api`, and `TestAPipelineIsNotTakenToWait` and `TestAPeriodicChoreDoesNotFailAStepWhoseRoundIsKept` in `internal/leftover`.
