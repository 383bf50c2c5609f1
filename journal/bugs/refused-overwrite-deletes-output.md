# A command with `--overwrite` that was refused had already deleted the earlier output

**How it showed.** An independent review pruned an output by hand: it had `_SUCCESS`, but no `_lockstep` and one partition too few. A command with a misspelt key ended with status 2 and no file left. So did one that had that output as its input.

**Cause.** A new job took such an output for the remnant of a job whose location had been emptied, and removed it while the plan was still running.

**Fix.** Nothing is written or destroyed until the plan has succeeded, and an earlier job's files go only after the commit. A job now lists its files just before it publishes `_SUCCESS`, so a true remnant is a `_SUCCESS` over none of them. Only that one object is still removed before the claim. Any program, not only the join, is now refused if it names as an input what it would replace.

**Test.** `TestACommandThatItsPlanRefusesChangesNothing`, `TestAPrunedOutputStaysUntilTheCommit` and `TestNoProgramReplacesWhatItNamesAsAnInput` in `internal/location`.

**Cost.** The first sweep of an unclaimed location follows the plan instead of running beside it, which is two more requests in a row.
