# A job that had lost its location took its missing checkpoints for damage, and ran its saved rounds again

**How it showed.** An independent review paused a job, replaced it with `--overwrite`, and let it wake. It went back three times and saved round 1 a second time before it failed. The other job's output was not touched.

**Cause.** The claim is read only every 5 s, and a rollback for a checkpoint did not read it first, as one for a file does.

**Fix.** The coordinator reads its claim before it logs any loss, and ends if the location is not its own.

**Test.** `TestAJobThatHasLostItsLocationDoesNotGoBackForItsCheckpoints` in `test/api/recovery_test.go`.

**Cost.** Up to three requests for each rollback.
