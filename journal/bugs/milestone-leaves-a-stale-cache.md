# A worker that began at a milestone kept a cache that lacked half a round

After one death, a Go program that keeps a total in `Cached` and passes milestones committed a total that was too small.

**Found by** an independent review of the core. Release 08eb69c1 has the bug too.

**Cause.** A cache was kept if its worker had finished the attempt that was saved. A replacement that begins at a milestone finishes that attempt without having run its first part.

**Fix.** Such a worker's cache is dropped before the next round, as after a replay.

**Cost.** That worker loads its state once more.

**Test.** `TestAWorkerThatBeganAtAMilestoneKeepsNoCache` in `test/api`.
