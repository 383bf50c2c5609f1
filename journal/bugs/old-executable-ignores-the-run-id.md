# An executable of 0.1.0 ignored the run id

`lockstep run` started a Go program that was built with 0.1.0, which took another night's finished job for its own.

**Found by** a review of the known limits. Only the changelog told of it.

**Cause.** An executable that did not reply to the submitter's question was started anyway, so that the job would show what was wrong with it.

**Fix.** One that says which build it is, as 0.1.0 does, and gives no reply, is refused.

**Test.** `TestAnExecutableOfAReleaseWithoutRunIDsIsRefused`.
