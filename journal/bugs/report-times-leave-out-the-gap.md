# The times in a report left out the time without a coordinator

**How it showed.** An independent review found an incident at 8.7 s that had happened at about 150 s.

**Cause.** Incidents and rounds were on the job's clock, which leaves out most of such a gap so that no deadline runs out in it. Only `wall_seconds` had the gap. And a takeover had the time of the entry before it.

**Fix.** Incidents and rounds are on the same scale as `wall_seconds`, and a takeover has its own time.

**Test.** `TestAReportsTimesIncludeTheTimeWithoutACoordinator`.

**Cost.** None, but incidents that an earlier release logged keep their times.
