# On versitygw and MinIO, one emptying just after a takeover could leave a location refused for good

**How it showed.** An independent review ran the location's simulations with versitygw's ids, which no model had. A coordinator that had taken over was paused, the location was emptied,
and every later job was refused until uploads were aborted by hand. A simulation then showed the same on MinIO, for a successor that had run a round again.

**Cause.** To find a `_SUCCESS` that is being completed, or files that the log no longer names, a successor reads the earlier coordinator's inventory. That turns its list from an upload into an object, which an emptying deletes.

**Fix.** The list is staged twice. The second copy is read only if the first is gone, and only once the reader has seen that it still has the location. So a successor leaves it to the next job.

**Test.** `TestOneEmptyingDoesNotLoseAnInventoryThatASuccessorWasReading` and `TestSuccessorsLeaveTheNextJobACopyOfAnInventory` in `internal/location`. The simulations passed once with versitygw's ids, and 130 steps for a process.

**Cost.** One small upload more for each inventory. [Later jobs can still use up both copies](emptyings-use-up-an-inventory.md).
