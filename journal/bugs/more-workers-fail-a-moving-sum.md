# More workers fail a moving sum

A moving sum of 1,000 rows is exact on 4 and 16 workers of 128 MiB, and fails for memory on 32.

**Found by** an independent test of queries.

**Cause.** `inSegments` makes 16 segments for each rank, and broadcasts every segment's summaries. So what each worker holds grows with the workers. A `lag` or a `rank` of very long strings fails alike.

**Open.** No fix has been tried. A segment needs only its neighbours' summaries, and one state for the rest.

**Test.** `test/known/testdata/slow/more-workers-fail-a-moving-sum.py`, which is expected to fail.
