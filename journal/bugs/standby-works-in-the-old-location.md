# A standby on a copy of a job finished it in the original location

**How it showed.** An independent tester copied a half-done job from `s3://test/old` to `s3://test/new`, and started `coordinator --standby --out s3://test/new`. It wrote the log, the output and `_SUCCESS` into `old`, and exited with 0.

**Cause.** A standby took all of its configuration from the log, and so also the location in which the job had last run.

**Fix.** It takes over in the location that it has watched. If that is only another name of the logged one, the logged name stays, since the workers are known to reach it.

**Test.** `TestAStandbyTakesOverWhereItHasStoodBy`.

**Cost.** None.
