# A job that was stopped after a rollback could not be resumed, since its own visible files were taken for a stranger's

**How it showed.** An independent review lost a staged file of the last round, and interrupted the job once it had gone back. The same command was refused for good, also with `--overwrite`.

**Cause.** A log's files counted as the job's only while it was committed, or once they were withdrawn. The files of the rounds that a rollback keeps are neither, and have been published already.

**Fix.** They count too, once the log has withdrawn anything.

**Test.** `TestAJobResumesAfterARollbackThatLeftFilesVisible` in `test/api/recovery_test.go`.

**Cost.** None.
