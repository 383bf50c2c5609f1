# A refused overwrite stranded an earlier release's job

After an `--overwrite` had been refused with status 2, no release could finish the unfinished job of 0.1.0 that was in the location.

**Found by** an independent test of the operator's tools, with an overwrite that was refused for want of direct links.

**Cause.** A job that is refused after it has begun leaves its claim, report and log, and later commands read those to pass over it. The earlier release cannot read that log's format. This one cannot resume the earlier job.

**Fix.** If the job that stands again has a log of an older format, the refused job removes its own log, report and mark, behind a fence. Every release passes over a claim that has nothing else.

**Not chosen.** To do so after every refusal: `status` would lose the reason, and the log is what stops a second coordinator of the refused job.

**Cost.** A refused job reads the log of the one before it.

**Test.** `TestARefusedJobLeavesNoLogThatTheReleaseBeforeItCannotRead` in `internal/location`.
