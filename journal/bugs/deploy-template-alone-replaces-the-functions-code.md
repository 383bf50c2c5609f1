# `deploy --template` replaced a function's code

With `LOCKSTEP_LAMBDA` among the settings, a line that only asked for the template also gave the live function this command as its code.

**Found by** an independent test of the operator's tools, on a mock of Lambda.

**Cause.** Every flag has a variable, and the manual puts that one in the file for all commands.

**Fix.** With `--template` and no program, only the command line can name a function. The last line now says where the code went.

**Test.** `TestADeploymentChangesOnlyWhatItsLineAsksFor`.
