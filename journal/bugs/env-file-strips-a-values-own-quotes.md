# A value in --env-file lost the quotes that it began or ended with

**How it showed.** In an independent review, the filter `f = 'PASS'` was refused, and the arguments `say 'x'` reached the program without their last quote.

**Cause.** All quotes of either kind were trimmed from both ends.

**Fix.** One matching pair is taken off, unless the first quote is closed after the first word, as in `"a" = "b"` or `"a","b"`. A value that is put in the other kind of quotes always arrives as it is.

**Test.** `TestAValueLosesOnlyThePairOfQuotesAroundIt` in cmd/lockstep.

**Cost.** None.
