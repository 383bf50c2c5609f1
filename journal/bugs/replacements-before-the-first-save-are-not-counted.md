# A report did not count replacements for workers that were lost with their coordinator

**How it showed.** An independent review killed the coordinator and both workers in round 1. The output was exact, and the report counted no replacement.
Nor did it count a replacement that died with its coordinator before it was logged.

**Cause.** The next coordinator knew only the log. That has nothing of a rank's first worker until a round is saved, and gets a replacement only after it has begun.

**Fix.** The command counts each rank's admissions in the events, and tells the next coordinator, which adds the replacements that the log lacks.
A standby sees no events, but any survivor tells it that every rank has had a worker.

**Test.** `TestWorkersThatWereLostWithTheirCoordinatorAreCountedAsReplaced` and `TestALaterCoordinatorIsToldHowManyWorkersEachRankHasHad`.

**Cost.** A takeover's configuration, and so its log entry, has about two more bytes for each rank. A replacement that is counted late has the time of the takeover.
A standby [still cannot count](workers-that-nobody-can-tell-of.md) a worker of which neither the log nor any survivor knows.

**Review.** It also counted too many. Any floor in the log was taken to show an earlier worker, but a resume and a takeover raise the floors of ranks that have had none.
Now only a save, an eviction or a replacement in this run shows one: `TestARanksFirstWorkerIsNoReplacementHoweverManyCoordinatorsCameBeforeIt`.
