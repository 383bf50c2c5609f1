# With --workers auto, one frozen worker stalled a small job for its whole lifetime

**How it showed.** An independent review froze one worker of a join with a quota of 3. The others waited, and were billed, where with a place to spare the job
goes on within seconds.

**Cause.** A frozen worker keeps its place in the quota. `auto` took the whole quota, and a job of under 64 workers has no spare.

**Fix.** If `auto` would take the whole quota and the job has no spare, it takes one worker fewer, unless the job needs that one's memory.
Lab hosts that have a quota of their own are now asked for it.

**Test.** `TestAutoLeavesAPlaceInTheQuotaUnlessTheJobNeedsItsMemory`, and `TestAJobGoesByItsHostsMemoryAndQuota` in test/cli.

**Cost.** Such a job has one worker fewer. A second worker that freezes while the first is still frozen waits as before.
