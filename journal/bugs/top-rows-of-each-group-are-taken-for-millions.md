# The top rows of each group are taken for millions

A join of 300 rows with themselves is refused as one of 1,333,333, if they come from `QUALIFY row_number() ... <= 3`.

**Found by** an independent test of queries.

**Cause.** A join with no equality is refused by estimates, which have no bound for a filter on a rank or for the values of a window.

**Open.** No fix has been tried. It could be refused only by counted rows, once both sides are made.

**Test.** `test/known/testdata/slow/top-rows-of-each-group-are-taken-for-millions.py`, which is expected to fail.
