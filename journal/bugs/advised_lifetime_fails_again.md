# A job that was resumed with the lifetime that it had asked for failed again, and asked for more

**How it showed.** An independent review followed the advice. The job failed at the same round, though a new job with that lifetime finished.

**Cause.** The plan in the log held the seconds that its round aimed at, which follow from the old lifetime. The round was judged against those.

**Fix.** The aim is no longer kept. It is derived from the present lifetime whenever it is needed.

**Test.** `TestTheLifetimeThatAJobAsksForLetsItResume` in join/internal/planner.

**Cost.** None.
