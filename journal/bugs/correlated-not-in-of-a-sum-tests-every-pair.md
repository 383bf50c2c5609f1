# A correlated `NOT IN` of a sum tests every pair

`pos NOT IN (SELECT pos + 1 ... WHERE chrom = c.chrom)` on 400,000 rows was stopped after 25 s, where `NOT EXISTS` takes 0.6.

**Found by** an independent test of queries.

**Cause.** `semiJoin` makes no key of a value that may fail, as a sum may. For `NOT IN` it is wrapped in `coalesce(..., true)`, which nothing indexes, so only the chromosome is a key.

**Open.** No fix has been tried. The condition could be a plain equality, with NULLs counted apart.

**Test.** `test/known/testdata/slow/correlated-not-in-of-a-sum-tests-every-pair.py`, which is expected to fail.
