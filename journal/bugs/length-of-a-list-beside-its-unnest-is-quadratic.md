# A list beside its `unnest` is copied for each element

`len(genotypes)` after `unnest(genotypes)` took 0.37 s for 300 samples, and 10.7 s for 3,000.

**Found by** an independent test of queries.

**Cause.** `lowerUnnest` keeps every column that an expression above it reads, and the operator gathers that list once for each element. A join's condition gathers it for each pair in the same way.

**Open.** No fix has been tried. Expressions of the outer row could be computed below the `unnest`, or lists be gathered by reference.

**Test.** `test/known/testdata/slow/length-of-a-list-beside-its-unnest-is-quadratic.py`, which is expected to fail.
