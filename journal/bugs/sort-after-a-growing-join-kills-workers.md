# A sort after a join that gives far more rows than estimated can kill small workers

A sort drew nearly every row into its sample when the join below it was badly underestimated, and that killed small workers.

**Found by.** An independent review of the promises.

**How it showed.** 7,000 rows, half with one key, were joined with themselves, and the 12M pairs sorted on three workers of 128 MiB. The same rows spill and sort if they are read from a file.

**Cause.** `lowerSort` sets the rate of the sample by the join's estimated rows. `ReadSamples` holds the whole sample on every rank, with no bound.

**Fix.** The samples are in the store before any rank holds them, so the planner knows their size. If they are far too many for a rank, it has them drawn again at the rate that their number calls for.
That number also corrects the estimate of the sort, which so spills at once.

**Rejected.** Writing every join's rows to the store before a sort would slow down all such queries for the sake of a few. Thinning the samples as they are read would have every rank read nearly all keys.

**Cost.** The join is computed once more in that case.

**Test.** `TestASortDrawsItsSamplesAgainIfAJoinGivesFarMoreRowsThanExpected`.
