# A list of pairs after `IN` is tested pair by pair

`(chrom, pos) IN (...)` with 200 pairs ran at 447,000 rows a second, where DuckDB takes 0.6 s for 20 million.

**Found by** an independent test of queries.

**Cause.** `compiler.in` hashes only constants that are not nested, and makes an `OR` of the others.

**Open.** No fix has been tried. It could hash constant structs too.

**Test.** `test/known/testdata/slow/list-of-pairs-after-in-is-tested-pair-by-pair.py`, which is expected to fail.
