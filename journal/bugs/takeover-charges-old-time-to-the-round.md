# A takeover charged old time to the round

A new coordinator could fail a healthy job at once, saying that its round had timed out.

**Found by** an independent test of the core. No release had the bug.

**How it showed.** With a timeout of 30 s: after 25 s of planning and a late standby, and after an outage of 22 s during an earlier takeover. It also showed if the coordinator died while its command was paused.

**Cause.** [An earlier fix](takeover-puts-the-timeout-off.md) counted all the time between the job's clock and the moment when the old coordinator was last heard. That includes whatever the job's clock has ever missed. A paused command also took old events for new.

**Fix.** The new coordinator is told what the job's own clock read when the old one was last heard. The command has that from the progress events. A standby adds to the last entry the time for which it has heard the leader since it saw that entry. No two clocks are compared.

**Cost.** A standby that starts in mid-round does not count the time before that. Progress events have `clock_ns`.

**Tests.** `TestAStandbyChargesTheRoundOnlyWithTimeThatItHasSeenPass` in `internal/coordinator`, and `TestALaterCoordinatorIsToldWhenTheLastWasHeard` in `internal/platform/submit`.
