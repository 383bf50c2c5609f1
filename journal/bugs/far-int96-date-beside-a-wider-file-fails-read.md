# A far date beside a wider file fails `r.read`

One date in 9999 among 1.5 million INT96 values fails `r.read`, if another file has most of the table's bytes.

**Found by** an independent test of the second fixes.

**Cause.** [The search](int96-search-outlasts-the-workers.md) gives a million values to each of eight slices, which are cut by bytes.

**Open.** Nothing has been tried. Each slice could get its part of the allowance by its rows.

**Test.** [Its script](../../test/known/testdata/slow/far-int96-date-beside-a-wider-file-fails-read.py) is expected to fail.
