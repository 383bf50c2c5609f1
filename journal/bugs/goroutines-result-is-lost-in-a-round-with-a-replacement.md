# A goroutine's result was lost in a round with a replacement

If a round served calls and had lost a worker, a goroutine's late file or save was dropped while that round's save was written.

**Found by** a review of what [an earlier fix](late-result-while-plan-runs-is-dropped.md) had left.

**Cause.** In any round with a handler, a late result was taken for one that a replayed call may have caused, which is harmless once the round is complete.

**Fix.** The worker counts its requests. If no handler has run since the step returned, the result is a goroutine's, and fails the job.

**Still open.** Two cases, both of a step that leaves a goroutine running. After the commit nothing can fail the job. And if a handler has run after the step too, while a round with a replacement is saved, the two cannot be told apart. A late `Output` or `Commit` returns an error in both.

**Reasoned, and not built.** To hold the commit back until goroutines have ended: a worker cannot know of them. To fail for the second case: that ends sound jobs whose replacement replays a call, as an earlier try did.

**Cost.** Two counters.

**Tests.** `TestALateResultIsAGoroutinesIfNoHandlerHasRunSinceTheStep` in `internal/worker`. `TestGapAGoroutinesFileAfterTheCommitDoesNotFailTheJob` in `test/api` shows what is open.
