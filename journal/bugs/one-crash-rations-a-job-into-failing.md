# One crash rationed a job into failing

After any crash of a worker, a query with one large group failed for want of memory that its workers had, and so did every resume.

**Found by** an independent test of the fixes to the engine, which aborted one worker during a `min` and a `max` of strings of 4 MB. No release had it.

**Cause.** A crash has the job [planned for half of the memory](../smaller-before-again.md), and its sets get only that. A set that does not fit is divided, but one group cannot be, so the ration decided that the job failed.
The same held for one row of a join, and for the sample of a sort.

**Fix.** If planning fails for want of room under a ration, it is done again from the saved state with twice as much, up to the real memory. The ration never falls below that again.
Without this floor, a set that really kills its workers could go round for ever: a kill, a ration, a saved round that reports the overflow, a larger ration, and another kill.

**Cost.** One more void round. The job's later steps keep the larger ration.

**Test.** `TestCrashesDoNotTakeTheRoomThatOneGroupNeeds`.
