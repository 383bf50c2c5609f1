# `--workers auto` refused a semi join that ran when the number was given

**How it showed.** An independent review's right table had 1,000 keys in 30 million rows, under a quota of 2.

**Cause.** The forecast drew no pilot sample, so it counted every duplicate, of which a semi join holds none.

**Fix.** The forecast of a semi or anti join draws the sample that its plan will.

**Test.** `TestAForecastNeedsTheWorkersThatThePlanDoes` in join.

**Cost.** With `--workers auto`, such a join reads its pilot sample before any worker is launched.
