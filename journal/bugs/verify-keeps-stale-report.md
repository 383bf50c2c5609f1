# verify and gen left an earlier --report in place unless they had --workers

**How it showed.** In an independent review, `verify` ended with status 1, and its report still said `succeeded`.

**Cause.** Only the code that runs a job wrote the report.

**Fix.** Every command with the flag empties the file first, and ends by seeing that it has the command's own status. That also covers `verify --workers --max-rows`, which judges after its job. Scratch files that cannot be deleted no longer change the verdict.

**Test.** `TestACommandThatRunsNoJobReplacesItsReportToo` in cmd/lockstep.

**Cost.** None.
