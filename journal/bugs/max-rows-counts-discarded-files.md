# `--max-rows` counted discarded files

A Go program was stopped for the rows of files that its next plan would have discarded.

**Found by.** A review of the code. A test then showed it: a job with 30 rows failed at a limit of 30.

**Cause.** A rank's files counted as soon as it had finished, before the plan had seen them.

**Fix.** A round's files count once the next plan is known, less what that discards, and before the round is saved. Until then only the rows count that a step announces with `Produce`, as joins and queries do.

**Not built.** Announced rows, and those of saved rounds, count even if a later plan would discard them. To spare those, the limit would have to wait for the commit, and could no longer stop a runaway job. A higher limit resumes it.

**Cost.** A program that announces no rows, as every one in Python, is stopped at the end of the round, and not when the first ranks have passed the limit.

**Test.** `TestMaxRowsCountsOnlyTheFilesThatThePlanKeeps` in `test/api`.
