# A visible file that is lost just before `_SUCCESS` appears goes unnoticed by the job

**How it showed.** Our own documents admitted it, for any loss after a coordinator had published its files.

**Cause.** No store can make `_SUCCESS` depend on other keys. A file can be lost after any look, however late.

**Open.** It is narrower: the job lists its files just before `_SUCCESS`, and makes one that has gone again. What remains cannot be told from a loss just after `_SUCCESS`, and `status`, `verify` and the same command name the file.

**Test.** `TestGapAFileCanGoJustBeforeSuccessAppears` in `internal/location` shows the gap, and `TestSuccessIsPublishedOnlyOverItsOwnList` holds what was closed.

**Cost.** One listing after the files have been published.

**Tries that failed.** We reasoned about one more listing after `_SUCCESS`, and did not build it. A file that is missing then was either lost before `_SUCCESS`, or moved away by a reader who had seen `_SUCCESS`, and the store looks the same in both cases. Making it again would give that reader its rows twice, and failing would fail a job that was exact. And `_SUCCESS` would have stood over the gap meanwhile.
