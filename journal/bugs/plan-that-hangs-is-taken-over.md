# A plan that hung was run again by up to twenty coordinators

**How it showed.** In an independent review, the `Plan` after round 1 hung in a call that takes no context. The job did not end at its timeout, and its round
was run again and again.

**Cause.** The coordinator did fail the job, but then waited in silence for all of its tasks. The command took it for frozen, and started another.

**Fix.** A coordinator that has ended waits a second for its tasks, and then reports without them. The same holds for its tidying. The reason says that the
`Plan` has not returned.

**Test.** `TestAProgramThatHangsOutsideItsStepsFailsTheJobInTime`.

**Cost.** With `InProcess`, the goroutine of such a plan stays in the caller's process.
