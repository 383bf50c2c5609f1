# `deploy` needed a right that the manual does not name

With just the documented rights, `deploy` was refused unless it had `--arch`.

**Found by** an independent test of the operator's tools. `08eb69c1` does not have it.

**Cause.** It asked for the function's processor with `GetFunctionConfiguration`, which only a job's role has.

**Fix.** If that is denied it asks `GetFunction`. No one call will do, since neither role has both rights.

**Test.** `TestAFunctionsProcessorIsFoundThroughThrottlingAndWithTheRightsOfDeploy`.
