# `deploy` still changed a processor, in a list or after a failed question

`deploy` gave all functions of a list the first one's processor, and took x86_64 if it could not ask.

**Found by.** An independent test of the fixes to users' programs.

**Cause.** [The first fix](deploy-changes-the-processor.md) used the question of `run`, for which a wrong guess only refuses a job.

**Fix.** It asks every function, and stops unless all answer alike or `--arch` is given.

**Cost.** A role that may not get a function's configuration needs `--arch`.

**Test.** `TestADeploymentKeepsItsFunctionsProcessor` in cmd/lockstep.
