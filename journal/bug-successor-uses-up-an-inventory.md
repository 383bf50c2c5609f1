# On versitygw, one emptying just after a takeover could leave a location refused for good

**How it showed.** An independent review ran the location's simulations with versitygw's ids, which no model had. A coordinator that had taken over was paused, the location was emptied,
and every later job was refused until uploads were aborted by hand.

**Cause.** To find a `_SUCCESS` that is being completed, a successor reads the earlier coordinator's inventory. That turns its list from an upload into an object, which an emptying deletes.

**Fix.** On versitygw the list is staged twice, and the second copy is read only if the first is gone.

**Test.** `TestOneEmptyingDoesNotLoseAnInventoryThatASuccessorWasReading` in `internal/location`. The simulations passed once with those ids, and 130 steps for a process.

**Cost.** On versitygw, two small uploads more for each publishing.
