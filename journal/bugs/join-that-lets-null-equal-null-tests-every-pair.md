# A join that lets NULL equal NULL tests every pair

`ON a IS NOT DISTINCT FROM b` on 300,000 rows was stopped after 23 s, where the same join on a struct takes 0.4.

**Found by** an independent test of queries.

**Cause.** Only `=` becomes a key, in `owners.equated` and `addKey`.

**Open.** No fix has been tried. The key could be the packed value, as in `withAggregates`.

**Test.** `test/known/testdata/slow/join-that-lets-null-equal-null-tests-every-pair.py`, which is expected to fail.
