# A user's copy of the log was called a gap in it

A `log.tgz` or a `log.bak/` beside a job's log failed `status` and the job's command.

**Found by.** An independent test of [the log's chain](restored-log-takes-a-frozen-runs-entries.md). No release had this.

**Cause.** To cover `log-copy/` too, the search for later entries had been given the prefix `log` with no slash, and it compared any name.

**Fix.** Only the exact names of entries and their copies count.

**Cost.** None.

**Test.** `TestWhatIsKeptBesideALogIsNoGapInIt` in internal/location.
