# A long round of one rank was not planned again

With cold starts and no fault, a round that exchanged nothing and was too long for one rank ran until its timeout, where 08eb69c1 planned it again.

**Found by** an independent test of [the fix for outages](outage-is-taken-for-a-round-that-is-too-long.md), which had caused it.

**Cause.** A life was excused if the worker's last heartbeat lacked a route and it had never been meshed. But only workers of round 1 say that they are meshed, and a route is missing whenever a peer has just expired.

**Fix.** The coordinator remembers whether the worker ever had all its routes.

**Test.** `TestAWorkerThatHadItsRoutesUntilAPeerExpiredShowsThatTheRoundIsTooLong` in `internal/coordinator`.
