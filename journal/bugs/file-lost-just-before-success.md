# A visible file that was lost just before `_SUCCESS` appeared went unnoticed by the job

A job ended with status 0 although one of its files had gone between its last listing and `_SUCCESS`.

**How it showed.** Our own documents admitted it.

**Cause.** No store can make `_SUCCESS` depend on other keys. A file can be lost after any look, however late.

**Fix.** The job lists its files just before `_SUCCESS`, and makes one that has gone again. It lists them once more afterwards. If one is missing then, it takes `_SUCCESS` back and fails, naming the file. The same command makes it again.

**Why it stayed open for so long.** A reader that moves files away the moment that it sees `_SUCCESS` looks just the same, and we did not want to fail an exact job. But a failure is allowed and a false success is not. The job does not make the file again by itself, which would give that reader its rows twice.

**Second fix.** If the coordinator died before that listing, its successor saw the gap and failed, but left `_SUCCESS`, and the job had to begin again. It now takes the mark back too, unless the job's report shows that it had succeeded.
We removed a file and killed a real coordinator as its `_SUCCESS` landed. The command fails with no mark, and the same command makes the one file again.

**What is left.** `_SUCCESS` stands over the gap until that listing, and for good if every process of the job dies or the store stops answering. `status`, `verify` and the same command then name the file.

**Why no fix is possible.** Some request makes `_SUCCESS` appear. A job that does not know of the loss sends the same one as a job whose files are whole, and a store judges it by its own key alone, or a copy by one more. So it lands in both cases, and only a later request could take it back. The case is that there is none.
Nor would a store with transactions help a reader: a file that is lost just after the mark leaves the same objects.

**Cost.** A listing and a read after `_SUCCESS`, in place of a check of the claim.

**Test.** `TestAFileThatGoesJustBeforeSuccessAppearsFailsTheJobAndIsMadeAgain` with `TestSuccessIsPublishedOnlyOverItsOwnList` and `TestASuccessorTakesBackASuccessOverALostFileUnlessTheJobHasReported` in `internal/location`.

**Test of what is left.** [success-stands-over-a-lost-file.py](../../test/known/testdata/success-stands-over-a-lost-file.py) is expected to fail.
