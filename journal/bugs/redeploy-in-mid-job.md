# After a deployment in mid-job, a replacement ran the new code beside the old workers

**How it showed.** An independent review deployed an edited program while a job ran, and had a worker die. The job committed a mixture with status 0.

**Cause.** No worker showed its code, so a check at submission would not have been enough.

**Fix.** Every hello is checked against [the rule for builds](lambda-runs-old-code.md), also that of a worker which comes back. The run fails, and keeps its
saved rounds.

**Test.** `TestAWorkerOfAnotherBuildGetsNoRankAndEndsTheRun` and `TestAnEarlierRunsWorkerOfAnotherBuildIsNotAdopted` in internal/coordinator.

**Cost.** A deployment of other code ends a running job when it next needs a worker.
