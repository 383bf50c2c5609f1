# A function with an older build of the join committed a wrong answer that had been mended

**How it showed.** An independent review submitted a full join to a function from before a fix. It committed 60,789 rows for 60,499, with status 0.

**Cause.** Workers were compared by the join's declared version, which was raised for changes of format and not for fixes.

**Fix.** By [the rule for builds](lambda-runs-old-code.md), a join, `verify`, `gen` and Python programs need workers with the submitter's source of
Lockstep. An older function, which shows no build, is refused by the protocol's version, and is told to deploy too. The join's declared version is now 6, so
rounds that an earlier release saved are not resumed.

**Test.** `TestAWorkerOfAnotherBuildGetsNoRankAndEndsTheRun` in internal/coordinator. `TestTheLibrarysHashCoversEveryFileOfTheCommand` keeps the hash whole.

**Cost.** A join that an earlier release began must be started again with `--overwrite`.
