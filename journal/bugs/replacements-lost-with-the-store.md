# A job that failed without its log reported no replacements

**How it showed.** In an independent review a worker was replaced, and the store then fell silent for good during a rollback. The report said 0 replacements.

**Cause.** When no coordinator can read the log, the report is made from what the command has heard. That had the saved rounds and the usage, but not the replacements.

**Fix.** The command also keeps the count from its coordinators' progress, and a failed job's report has at least that. Such a report still lists no incidents.

**Test.** `TestAJobThatFailsWithoutItsLogStillCountsItsReplacements` in `internal/platform/submit`, with scripted coordinators. The review's run was not repeated.

**Cost.** None.

**Second fix.** Progress is told only now and then, so a replacement was still left out if the coordinator and the store both went right after it.
The command has seen each admission, and now counts all but the first of each rank. The test is `TestAReplacementSinceTheLastProgressIsCountedWithoutTheLog`.
