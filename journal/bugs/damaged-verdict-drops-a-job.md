# One flipped bit in a verdict cost a job its location

**How it showed.** An independent tester let a job regain its location after a refused `--overwrite`, killed it, and flipped one bit of `_lockstep/verdict-JOB-3`.
Its command ended with status 2 and "was given to another job", though no other job had the location. Only `--overwrite` got on, without the saved rounds.

**Cause.** Any text but `regained` was taken to mean that the job had given way. Only a verdict that was empty, missing or held back was made again from the logs.

**Fix.** Any text but the two verdicts counts as none, so the claim is tested again.

**Test.** `TestAClaimWhoseVerdictIsDamagedIsTestedAgain` in `internal/location`.

**Cost.** None.

**Second fix.** If the refused job had also gone on and saved a round, the logs could not show that it was too late, and the job's command needed `--overwrite`. A verdict is now [kept twice](one-bad-log-entry-costs-saved-rounds.md): `TestADamagedVerdictBesideALateSaveCostsNoRound`.
