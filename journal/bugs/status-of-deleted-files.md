# `status` said that a job had succeeded although its files were gone

**How it showed.** An independent review deleted the data files and left `_SUCCESS`. The join's command named a missing file, and `status` reported all the rows.

**Cause.** `status` compared `_SUCCESS` with the log, but not with the location.

**Fix.** It makes the same check as the command, and says that the job has failed, with the same reason. A later review cut a file short, which the command refuses and `status` still called a success. So `status` compares the sizes too.

**Test.** `TestStatusNamesAFileThatIsGone` and `TestStatusNamesAFileThatIsCutShort` in `internal/location`.

**Cost.** A listing of the location, for a job that has finished.
