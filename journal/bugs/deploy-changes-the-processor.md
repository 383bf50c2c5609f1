# `deploy` turned an arm64 function into an x86_64 one

Without `--arch`, `deploy` changed a function's processor and said nothing.

**Found by.** An independent test of the operator's tools, on a mock of Lambda.

**Cause.** It always sent the flag's default. Only `run` asked the function.

**Fix.** Both ask, through `archFor`.

**Cost.** One more request.

**Test.** `TestADeploymentKeepsItsFunctionsProcessor` in cmd/lockstep.
