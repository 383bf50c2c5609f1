# A window on repeated long texts kills workers

`dense_rank() OVER (ORDER BY text)` on 40,000 rows kills workers of 256 MiB until the job fails, if the column has a dictionary.

**Found by** an independent test of queries.

**Cause.** The footers put the rows at 11 MB, where they have 513. `inSegments` sizes its sample by that, `thinSamples` passes over it, and every rank loads it.

**Open.** No fix has been tried. Such samples could be thinned by their bytes, and a broadcast be reserved before it is loaded.

**Test.** `test/known/testdata/slow/window-on-repeated-long-texts-kills-workers.py`, which is expected to fail.
