# A sort after a join that gives far more rows than estimated can kill small workers

A sort drew nearly every row into its sample when the join below it was badly underestimated, and that killed small workers.

**Found by.** An independent review of the promises.

**How it showed.** 7,000 rows, half with one key, were joined with themselves, and the 12M pairs sorted on three workers of 128 MiB. The same rows spill and sort if they are read from a file.

**Cause.** `lowerSort` sets the rate of the sample by the join's estimated rows. `ReadSamples` holds the whole sample on every rank, with no bound.

**Open.** No fix has been tried yet.

**Test.** [Its script](../../test/known/testdata/slow/sort-after-a-growing-join-kills-workers.py) is expected to fail. `make known` runs it.
