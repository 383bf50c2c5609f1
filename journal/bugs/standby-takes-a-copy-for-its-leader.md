# A standby takes a copy of its job on the same port for its leader

A standby did not take over while a copy of its job ran on its dead leader's port.

**Found by.** An independent test of the log's chain and of standbys. 08eb69c1 has it too.

**Cause.** It compares only the job, which a copy shares.

**Fix.** A leader's certificate has a hash of its takeover's nonce. The epoch would not do, since a copy can reach the same.

The word of a stop had the same mistake: Ctrl-C to the copy could end the original's standby. It now names the command. The run would not do, since a standby may begin another.

**Cost.** One more field in the logged configuration.

**Test.** `TestAStandbyTakesOverThoughACopyHasItsLeadersPort`.
