# A coordinator failed its job as it woke

After a pause longer than `--round-timeout`, a coordinator failed the job at once, even if a standby had carried it on meanwhile.

**Found by** an independent review, and an independent test of the core. Release 08eb69c1 has the bug too.

**Cause.** The pause counted against the round. The deadline came before the coordinator had heard from the store that it was fenced.

**Fix.** Pauses since the job's last progress are left out of the round's time, as time with no coordinator is. To begin the timeout anew at each would let a stuck job on a busy machine run for ever.

**Cost.** A stuck job ends later by the length of its pauses.

**Test.** `TestAPauseIsNoPartOfARoundsTimeout` in `internal/coordinator`.
