# A takeover put the round's timeout off

A new coordinator forgot how long the last had waited, so a stuck job ran on well past its `--round-timeout`.

**Found by.** An independent check of the promises saw a timeout of 90 s that had not fired at 122 s, and suspected the takeovers in those runs.

**How it showed.** A step slept, the timeout was 30 s, and the coordinator was killed after 25 s. The job failed after 50 s.

**Cause.** Time without a coordinator is left out of the job's clock, so that no deadline runs out in it. All but 5.5 s since the log's last entry were taken for such time, though a round that is stuck writes no entry.

**Fix.** The command, or the standby, tells the new coordinator when it last heard the old one in charge. Only the time since then is left out. The same job fails after 30.3 s.
We did not simply count all up to the new coordinator's start: a job whose machine was paused for an hour would then fail as it woke.

**Cost.** A round that only fitted its timeout because of a takeover now fails, as it does without one.

**Tests.** `TestATakeoverCountsAllTheTimeInWhichTheLastCoordinatorWasInCharge` in `internal/coordinator`, and `TestALaterCoordinatorIsToldWhenTheLastWasHeard` in `internal/platform/submit`.
