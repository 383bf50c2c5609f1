# `status` said that a job had succeeded although its files were gone

**How it showed.** An independent review deleted the data files and left `_SUCCESS`. The join's command named a missing file, and `status` reported all the rows.

**Cause.** `status` compared `_SUCCESS` with the log, but not with the location.

**Fix.** It makes the same check as the command, and says that the job has failed, with the same reason.

**Test.** `TestStatusNamesAFileThatIsGone` in `internal/location`.

**Cost.** A listing of the location, for a job that has finished.
