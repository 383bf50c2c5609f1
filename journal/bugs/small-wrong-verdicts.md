# Three commands ended with the wrong status

**How it showed.** In an independent review, `deploy --lambda ""` said that it had deployed, a misspelt `--program` had status 1, and `verify --rows-only` called an output wrong for its own `--report` in it.

**Cause.** An empty flag counted as given. The submitter could not tell a missing program from any other early end of a coordinator. `--rows-only` was exempt from the rule that keeps a command's files out of the output.

**Fix.** All three are refused. A coordinator that lacks the program ends with a status of its own, 6. `--rows-only` is exempt only for a hidden file, which readers pass over.

**Test.** `TestADeploymentToNowhereIsRefused` and `TestVerifyDoesNotBlameAnOutputForItsOwnReport` in cmd/lockstep, and `TestAMisspeltProgramIsRefused` in test/cli.

**Cost.** None.
