# `--workers auto` chose a number that the job then refused as too few

**How it showed.** An independent review joined tables with long strings in dictionaries.

**Cause.** The forecast went by the footers, whereas the plan also looks at a few rows, which show the strings' size.

**Fix.** The forecast looks at the same rows. Its guess at a table's order from the footers is gone.

**Test.** `TestAForecastNeedsTheWorkersThatThePlanDoes` in join.

**Cost.** With `--workers auto`, the first rows of two files of each table are read before any worker is launched.
