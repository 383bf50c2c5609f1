# A refused `deploy` replaced its template

A `deploy` that exited with 2 had already written its `--template` file.

**Found by** an independent review of verdicts.

**Cause and fix.** The file was written first, and is now written last.

**Test.** `TestADeploymentChangesOnlyWhatItsLineAsksFor`.
