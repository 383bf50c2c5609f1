# Ranks that had workers were said to have had none

A job that gave up on its first workers counted ranks that had had one among those that had not.

**Found by** an independent review of the command's verdicts.

**Fix.** That message went with [the fix for deaths at the start](deaths-end-a-working-job-after-a-minute.md). A job gives up after a minute only if no worker has come at all, and at its timeout it names a rank that has none.

**Test.** `TestOnceAWorkerHasComeTheOthersAreLaunchedUntilTheTimeout` in `internal/coordinator`.
