# Spares filled a scheduler's queue

Under a launcher with no room for the spares, they were queued again at a steady pace for as long as the job ran.

**Found by** an independent review. No release had the bug.

**Cause.** [Missing spares are launched again](lost-launch-of-a-spare.md) with new tickets, and the launcher's patience grows only for one ticket.

**Fix.** Under a scheduler the pause doubles with each refill, until a spare comes.

**Cost.** After a long wait, a spare's lost launch is repeated later.

**Test.** `TestAFullSchedulerIsGivenOnlyAFewSpares` in `internal/coordinator`, which counted 45 launches in 15 minutes.
