# A visible file that was lost just before `_SUCCESS` appeared went unnoticed by the job

A job ended with status 0 although one of its files had gone between its last listing and `_SUCCESS`.

**How it showed.** Our own documents admitted it.

**Cause.** No store can make `_SUCCESS` depend on other keys. A file can be lost after any look, however late.

**Fix.** The job lists its files just before `_SUCCESS`, and makes one that has gone again. It lists them once more afterwards. If one is missing then, it takes `_SUCCESS` back and fails, naming the file. The same command makes it again.

**Why it stayed open for so long.** A reader that moves files away the moment that it sees `_SUCCESS` looks just the same, and we did not want to fail an exact job. But a failure is allowed and a false success is not. The job does not make the file again by itself, which would give that reader its rows twice.

**What is left.** `_SUCCESS` stands over the gap until that listing, and for good if the coordinator dies or the store does not answer it. `status`, `verify` and the same command then name the file.

**Cost.** A listing and a read after `_SUCCESS`, in place of a check of the claim.

**Test.** `TestAFileThatGoesJustBeforeSuccessAppearsFailsTheJobAndIsMadeAgain` and `TestSuccessIsPublishedOnlyOverItsOwnList` in `internal/location`.

**Test of what is left.** [success-stands-over-a-lost-file.py](../../test/known/testdata/success-stands-over-a-lost-file.py) is expected to fail.
