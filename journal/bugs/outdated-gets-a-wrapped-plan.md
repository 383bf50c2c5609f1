# `Outdated` got a wrapped plan

Under `input.Declare`, a Go program's `Outdated` got other bytes in `Common` and `Shares` than its `Plan` had returned, so it refused its own job.

**Found by** an independent test of the Go API. `08eb69c1` has no `Outdated`.

**Cause.** The tables' shares travel in a frame around the program's plan. That was taken off for `Plan` and `Replan`, and `Outdated` came later.

**Fix.** It is taken off there too. We first meant to pass over the plan that commits, which had no frame, but a last plan does not say whether it did. So that one is now framed as well, if it has a `Common`.

**Cost.** None.

**Test.** `TestOutdatedGetsThePlanThatAProgramWithTablesMade`.

**Since then.** [The caller names the run](../the-caller-names-the-run.md), so no other run's command resumes or reports the job. The checks and tests above that compared its surroundings are gone. What changes within one run is [the program's to keep fixed](../../docs/programs.md#what-a-program-must-see-to-itself).
