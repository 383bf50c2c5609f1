# A spare's lost launch was not repeated

If the launch of a spare was lost or throttled, the job had one spare fewer for good.

**Found by.** It was [left open when spares were built](../spares.md), and an independent review of the promises listed it.

**Cause.** Only the launches for ranks were watched.

**Fix.** 20 s after the last launch of a spare, those that lack are launched again, if every rank has a worker and the quota has room.
They are counted and not watched one by one, since any worker may take any rank, and a rank's worker may become a spare.

**Cost.** A job that lacks a spare asks about the quota every 20 s. A spare that takes longer than that to start is launched twice, and the second is turned away.

**Test.** `TestASparesLostLaunchIsRepeatedOnceTheQuotaHasRoom` in `internal/coordinator`.
