# One death made steps that stop late replace each other for ever

After one death, a program whose step takes over 10 s to notice that it is cancelled lost a worker every 10 s until its `--round-timeout`.

**Found by.** An independent test of the core, with a step that makes one call of 25 s and `--recovery round`.

**Cause.** A worker ends if its cancelled step goes on for 10 s. The coordinator took that for a loss in the new attempt, which the worker had never begun, and gave that up too. By then the replacement was 10 s into the same call.

**Fix.** A worker's last message names the last attempt that it began. If that is an earlier one, it is only replaced, as after a handover.

**Not chosen.** Going by its last heartbeat. It may have begun the attempt since, and made calls.

**Cost.** None.

**Tests.** `TestAStepThatDoesNotStopCostsItsWorkerAndNoFurtherAttempt` and `TestAWorkerThatLeavesCostsOnlyAnAttemptThatItHasBegun`. The simulator's workers send the message too.
