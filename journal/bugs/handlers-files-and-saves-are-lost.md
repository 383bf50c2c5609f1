# A handler's files and state were lost if its step had returned

A Go handler that committed a file or saved state after its rank's step had returned was told that this worked, and the job succeeded without it.

**Found by** an independent review of the core. A rank with no records of its own returned before the others called it. Release 08eb69c1 has the bug too.

**Cause.** The checkpoint is made when the step returns, but a rank serves until the round is saved. `Save`, `Report`, `Output` and `Commit` did not look whether it had been made.

**Fix.** The round is sealed when the step returns. Any of those calls then fails the job, and the message says to end the step with a barrier. The handler's reply is held back, so its caller cannot finish and let the round be saved first. A goroutine that a step has left running fails the job in the same way, [or in the next round](save-after-its-round-is-dropped.md).

**Not chosen.** To hold a serving rank's checkpoint back until all steps have returned. No rank would then finish before the last, so `Unfinished` and the rule for slow workers would have nothing to go by.

**Cost.** One lock for each file that is committed.

**Test.** `TestAHandlersResultAfterItsStepFailsTheJob` in `test/api`.
