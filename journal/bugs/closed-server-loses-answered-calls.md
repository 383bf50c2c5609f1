# A closed server loses answered calls

A round with `Plan.Least` could be saved without what its only server had kept, if that worker died within a heartbeat of calling `Serve`.

**Who found it.** An independent tester of the core, on real processes.

**How it showed.** The job ended with status 0, and without the keys that the dead worker had taken.

**Cause.** Only a server told the coordinator that the round had calls, with its next heartbeat, though it answered at once. Its replacement would have asked for a redo, but the rank was closed before that came.

**Fix.** A reply of a `Serve` handler has a flag, and a caller that has had one says so in its heartbeats and with its checkpoint. So no checkpoint that a call has affected reaches any coordinator without that word.

**Options not taken.** A heartbeat sent at once may still be lost with its worker. To wait for an acknowledgement costs a round trip, and the coordinator that gave it may die too.

**Cost.** One bit of a reply.

**Tests.** `TestACallerKnowsWhetherItsReplyCameFromAStatefulHandler`, with `TestADeathCostsTheRoundIfOnlyTheLastCheckpointTellsOfTheCalls`.
