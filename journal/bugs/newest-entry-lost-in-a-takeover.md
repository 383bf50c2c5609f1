# After the loss of the log's newest entry, a new coordinator and its workers waited for each other

**How it showed.** An independent review deleted the entry that saved round 1, and killed the coordinator in round 2. The job stood still until
`--round-timeout`.

**Cause.** The next coordinator adopted the workers and opened round 1. They ignored that, being in round 2, and it ignored their checkpoints.

**Fix.** A hello names the worker's attempt. A worker whose hello or message names an attempt that the log has not opened is replaced, and the round is done
again. A redo would have kept the workers, but if the lost entry was a redo too, two plans would have shared one attempt. If the lost entry was a takeover, the
next coordinator has the same epoch, so it no longer takes a certified worker for one of its own new ones.

**Test.** `TestAWorkerInARoundThatTheLogLacksIsReplaced`, `TestAWorkerOfALostTakeoverIsNotTakenForANewOne`, and the simulator's
`TestSeedsWithTakeoversAndResumes`.

**Cost.** One more field in the hello.
