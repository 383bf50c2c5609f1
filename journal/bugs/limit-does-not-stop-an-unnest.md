# A `LIMIT` does not stop an `unnest`

`SELECT * FROM v, unnest(genotypes) LIMIT 5` makes every row, which took 15 s where DuckDB takes 0.1.

**Found by** an independent test of queries.

**Cause.** The optimizer shortens no scan below an `unnest`, and the operator does not heed `Want.Enough`.

**Open.** No fix has been tried. It could try the first rows, and more if their lists are empty.

**Test.** `test/known/testdata/slow/limit-does-not-stop-an-unnest.py`, which is expected to fail.
