# A coordinator of another version took a job over, and planned for the old version's workers

**How it showed.** An independent review installed version 2 in place of version 1 and killed the coordinator. The mixture was committed with status 0.

**Cause.** A takeover compared nothing with the code that had begun the job.

**Fix.** A coordinator checks itself against [the rule for builds](lambda-runs-old-code.md) before it opens the output. A standby finds the run's build in
the log, and ends with status 2 instead of taking over.

**Test.** `TestACoordinatorOfAnotherBuildLeadsNothing` in internal/coordinator.

**Cost.** A standby must be upgraded together with the submitter.
