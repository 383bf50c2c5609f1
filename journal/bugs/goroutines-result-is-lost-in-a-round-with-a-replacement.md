# A goroutine's result was lost in a round with a replacement

If a round served calls and had lost a worker, a goroutine's late file or save was dropped while that round's save was written.

**Found by** a review of what [an earlier fix](late-result-while-plan-runs-is-dropped.md) had left.

**Cause.** In any round with a handler, a late result was taken for one that a replayed call may have caused, which is harmless once the round is complete.

**Fix.** The worker counts its requests. If no handler has run since the step returned, the result is a goroutine's, and fails the job.

**Second fix.** Two cases were left: after the commit nothing can fail the job, and beside a late handler the two cannot be told apart. We had reasoned that a worker cannot know of a step's goroutines. [It can](../goroutines-that-a-step-leaves.md), and its round now does not end while one is at work and could make a result.

**Still open.** Code that the step has not left running, and that is started later with its `Round`: by a timer, from a pool of a library or of an earlier step, in a goroutine that waits on a channel or sleeps for over 10 s, or in one that a serving step's handler may need. A late `Output` or `Commit` returns an error.
When the step returns, a timer that will use the `Round` and a variable that merely keeps it look alike: the `Round` is reachable, and nothing runs. The second is a right program, so it may be neither failed nor waited for without end.

**Not built.** To fail for any late result beside a handler: that ends sound jobs whose replacement replays a call, as an earlier try did.

**Cost.** Two counters.

**Tests.** `TestALateResultIsAGoroutinesIfNoHandlerHasRunSinceTheStep` in `internal/worker`, and `TestAGoroutinesFileFailsTheJobHoweverLateItComes` in `test/api`. `TestGapATimersFileAfterTheCommitDoesNotFailTheJob` there shows what is open.
