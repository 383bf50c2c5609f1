# A job on Lambda planned for 8 GiB whatever its function had, and its workers were killed

**How it showed.** An independent review ran a join with no `--memory` on a smaller function. Workers were killed until the job failed.

**Cause.** `--memory` only described the platform, its default was 8 GiB, and nothing compared it with the truth.

**Fix.** The submitter asks Lambda, or the lab hosts, and plans for no more than they give. If it may not ask, the first worker's hello tells the coordinator,
which plans the first round again before any rank starts it.

**Test.** `TestAJobPlansForNoMoreMemoryThanItsFunctionHas`, and `TestAJobIsPlannedAgainForTheMemoryOfItsFirstWorker` in internal/coordinator.

**Review.** A coordinator that took over before the first worker had come kept the plan for 8 GiB. It now has the program plan that round again, as for a round
that is too long, which may cost the round once: `TestAFirstRoundIsPlannedAgainForItsWorkersMemoryAfterATakeoverToo`.

**Cost.** One more request before a job starts, and `lambda:GetFunctionConfiguration` in the template's policy. Without that permission, `--workers auto` still
chooses by the memory that was stated, and the report counts the second plan as a redone round. So
`TestLateHedgesCostNoRoundUnderKMSAndTheTemplatesPolicies`, which allows none, now states its function's memory.

**Tries that failed.** Only telling the workers their true memory: 41 were still killed, since the first round's plan was made for 8 GiB.
