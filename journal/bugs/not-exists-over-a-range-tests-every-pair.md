# `NOT EXISTS` over a range tests every pair

`NOT EXISTS (SELECT 1 FROM range(300000) r(n) WHERE n = id)` was stopped after 25 s, where a `WITH` table takes 0.4.

**Found by** an independent test of queries.

**Cause.** `resolveSubquery` computes a correlated query without a table for each row, even if only its `WHERE` reads that row.

**Open.** No fix has been tried. It could be joined if its `FROM` borrows nothing.

**Test.** `test/known/testdata/slow/not-exists-over-a-range-tests-every-pair.py`, which is expected to fail.
