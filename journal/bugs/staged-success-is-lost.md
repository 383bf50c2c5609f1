# A job failed if the store lost the staged upload of `_SUCCESS`

**How it showed.** An independent review saw it twice, in runs that damaged staged files at random.

**Cause.** `_SUCCESS` was staged again only if it was found gone when it was published, and only once. An upload that was lost while it was written, or that was damaged, ended the job.

**Fix.** It is staged again in all those cases, up to four times, and the claim and the log are checked after each. A damaged one that has become visible is removed first, on condition of its version. If the coordinator dies between its appearing and that, [the next one does it](damaged-success-outlives-its-coordinator.md).

**Test.** `TestASuccessThatIsLostOrDamagedIsStagedAgain` in `internal/location`.

**Cost.** None.
