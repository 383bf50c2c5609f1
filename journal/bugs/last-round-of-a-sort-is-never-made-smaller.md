# A job fails if writing a sort, groups or unmatched rows takes longer than a worker lives

The round that writes a sort's rows was never made small enough for its workers' lives.

**Found by.** An independent review of the promises.

**How it showed.** With links of 24 Mbit/s and lives of 6 s, the same round was tried four times and the job failed. Without `ORDER BY` it finishes.

**Cause.** `Deal` gives that round all undecided buckets, and `Overran` halves only open passes. Such a round also writes groups, and a right or full join's unmatched rows.

**Fix.** By [one rule](../smaller-before-again.md), a rank's 16 buckets become 8, then 2, then 1 with each overrun. Such a deciding gets rounds of its own, since a rank that decides saves neither its rows nor its flags.
A new worker loads only the buckets that it is to decide.

**Rejected.** Halving once at each overrun, as open passes did, never gets to one bucket in a round's four tries. Open passes now shrink in the same steps.

**Cost.** A lifetime for each overrun, and a worker's set is then saved.

**Test.** `TestASortThatOutlastsItsWorkersIsWrittenInSeveralRoundsAndInOrder`, and the two after it for groups and for unmatched rows.

## One bucket

One bucket that outlasted a life still failed the job, since no round can have less.

**Fix.** At the third overrun of such a round the step is given up, and its set is divided into eight, as if it did not fit in memory. Each part has as many buckets as the whole had. A small sort that one rank was to do is spread over all.
A set with no more rows than buckets is not divided, so a hopeless job still ends.

**Rejected.** Spooling the sorted rows, and writing them in a later step. That helps only if the rows grow after the sort.

**Cost.** What the step has written is written again, and each part can lose a life or two before its rounds are small enough. A job in which one bucket fits a life, and two do not, is now divided too.

That can take long. The first script had 150,000 wide rows on links of 8 Mbit/s, where one pass over them takes 100 s. It no longer failed and went on to spill, but had not ended when we stopped it after ten minutes.
The script now has 12,000 rows, which get one bucket, and is exact after 80 s. [A later review](../review-of-changed-tests.md) let the 150,000 rows run: they were exact after 855 s.

**Test.** `TestASetIsDividedIfOneOfItsBucketsOutlastsAWorker`. `make memory` runs [such a sort](../../test/memory/testdata/one-bucket-outlasts-its-worker.py).
