# Other outages are still taken for a round that is too long

A job fails after four lifetimes, long before its timeout, if its workers cannot reach the store or one rank's keep dying.

**Found by** an independent test of [the fix for outages](outage-is-taken-for-a-round-that-is-too-long.md). 08eb69c1 has it too.

**Cause.** Only a worker with no rendezvous, or with no routes and no data, is excused.

**Open.** No fix has been tried yet. `make known` runs the script of this name.
