# A woken worker was taken for a crash

A worker that was paused, replaced and woken was now and then reported as crashed, and the rest of its job was planned for half of the memory.

**Found by.** An independent test that stopped and woke two workers at a time.

**Cause.** The lab took a process for crashed unless its last event was `left`. A woken worker's step could record another between that and the exit.

**Fix.** After `left`, the lab notes no event of the process until it starts on another invocation.

**Not chosen.** An exit status of its own for an evicted worker. A step can exit with any status.

**Cost.** None.

**Test.** `TestAWorkerThatHasSaidWhyItEndsHasNotCrashedWhateverItsStepRecordsNext`.
