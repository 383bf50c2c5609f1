# An `--overwrite` that never began let a plain command replace an output

A command without `--overwrite` deleted a finished output, if the same command had once failed with it before its first log entry.

**How it showed.** An independent test of the operator's tools filled the disk so that the claim was written and the log was not. `status` still showed the earlier job. Later the plain command, on changed inputs, replaced that job's output with status 0.

**Cause.** A command takes over a claim that has its hash. Inputs are in the log, so with no log none were compared, and the claim's right to overwrite passed to the plain command.

**Fix.** A plain command passes over such a claim, as it does over a refused job's. It then finds the job before, and reports it, resumes it or is refused as if the failed try had not happened.

**Not built.** Refusing the plain command outright would also have kept it from reporting its own finished job.

**Cost.** One listing, for a plain command whose job began with `--overwrite`.

**Test.** `TestAnOverwriteThatNeverBeganLetsNoPlainCommandReplaceAnOutput` in `internal/location`.
