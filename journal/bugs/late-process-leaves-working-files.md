# A process that wakes after its job has ended can leave a checkpoint or an upload behind

**How it showed.** Our own documents admitted it, and the location's simulation shows it.

**Cause.** The job cleans up once. A write that was on its way, or that a frozen worker makes when it wakes, arrives after that.

**Open.** Nothing reads what is left, but it takes room. No store can refuse a write because a job has ended, and the writer may die before it could take it back. So only somebody who comes later can remove it: the same command does, and so does the next job there. MinIO does not list such an upload, and expires it by itself.
A coordinator that fails while it removes an inventory can leave up to three small uploads under `_lockstep/publishing-`, and no later job removes those: the marker that leads to them has gone.
Removing the marker last would be worse, since one that outlives its list has the location refused.

**Test.** `TestGapAWorkerThatWakesLateLeavesWorkingFilesBehind` and `TestGapACoordinatorThatDiesAsItRemovesAnInventoryLeavesUploadsBehind` in `internal/location`.

**Cost.** None.
