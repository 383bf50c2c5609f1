# A restored log still adopts a frozen run's workers

If a backup was made during a run that later froze, that run could wake after a restore and go on with workers whose state was of a round in no log.

**Who found it.** An independent tester of the core, on real processes.

**How it showed.** With status 0, round 3 loaded other values than the logged round 2 had saved.

**Cause.** [The first fix](restored-log-takes-a-frozen-runs-entries.md) began a new run only if the old one was nowhere in the log. It relied on a resume to bar all earlier workers. But a resume bars lower epochs, and the frozen run's takeovers had had higher numbers.

**Fix.** A run ends with the next resume. That leaves a standby of the same run that leads the restored log, so each `Start` also names the coordinator whose entry opened the attempt. A worker shows that name in its `Hello`, and is adopted only if the log has the same. Since entries are chained, the two then agree on all before.

**What is left.** With such a standby, a woken worker can reach the new ones until a coordinator dismisses it. [Its calls are now dropped](woken-worker-of-a-restored-log-is-served.md).

**Cost.** One more field in `Start` and `Hello`.

**Tests.** `TestARunEndsWithTheNextResume` and `TestNoWorkerIsAdoptedWhoseAttemptWasOpenedInAnotherLog`.
