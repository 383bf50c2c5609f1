# A paused submitter was taken for a kill for memory on Lambda

Three pauses of the submitting machine, of over 30 s each, failed a job on Lambda with the advice to give it more memory.

**Found by.** An independent test of pauses, on a stand-in for Lambda. A review of the design found two more exits that counted the same way: after a step that does not stop, and after a replay whose checkpoint is lost.

**Cause.** Lambda does not say why a worker ended, so any connection that closed before its deadline counted as a crash. A worker that gives its coordinator up closes its connection too.

**Fix.** Every worker that ends by itself sends a last message, `Up.Left`, and the platform is not asked about it. If that cannot be written, the connection is reset.
A reset can look like a close, if a write is the first to meet it. So no crash is inferred in the first 1.2 s after the coordinator's own pause either.

**Not chosen.** The second rule alone. It misses the other two exits, and a relay that was paused without the coordinator.

**Cost.** One short message. A real crash during a pause of the coordinator is not counted on Lambda.

**Tests.** `TestNoScheduleOfOutagesAndPausesAddsAStrike`, and `TestAStepThatDoesNotStopCostsItsWorkerAndNoFurtherAttempt` for the worker's message.
