# `verify` read a table that `gen` had not finished

It took the files that were there for the table, and called a right output wrong.

**Found by** an independent test of the operator's tools.

**Cause.** `verify` shares no code with the join, and its own list of marks lacked `_generating`.

**Fix.** It has that now, and exits with 2.

**Test.** `TestATableThatGenHasNotFinishedIsRefused`.
