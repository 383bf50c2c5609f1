# status gave a job's time wrongly after takeovers, and called a finished job with a gap in its log unfinished

**How it showed.** In an independent review, a job of 1.6 s with three takeovers had a `wall_seconds` of 17.6. With an entry deleted, it was called resumable.

**Cause.** Each takeover added 5.5 s to the clock, whatever it took. `ReadStatus` read the log as far as the gap, without the checks that a resume makes.

**Fix.** The submitter tells a later coordinator when the run began. At most 5.5 s of the time since the last entry count for deadlines, as before, and the rest is logged as `uncounted` for the report. A standby [works that time out](standby-miscounts-the-gap.md) for itself. `status` fails and names what is gone, if the log has a gap or has lost the end that `_SUCCESS` shows it had.

**Test.** `TestATakeoverCountsTheTimeThatHasPassed` in internal/coordinator, `TestALaterCoordinatorIsToldWhenTheRunBegan` in internal/platform/submit, `TestStatusNamesWhatIsGoneFromAFinishedJobsLog` in internal/location.

**Cost.** One more listing for each `status`, and an optional field in the log.
