# A job fails if writing a sort, groups or unmatched rows takes longer than a worker lives

The round that writes a sort's rows was never made small enough for its workers' lives.

**Found by.** An independent review of the promises.

**How it showed.** With links of 24 Mbit/s and lives of 6 s, the same round was tried four times and the job failed. Without `ORDER BY` it finishes.

**Cause.** `Deal` gives that round all undecided buckets, and `Overran` halves only open passes. Such a round also writes groups, and a right or full join's unmatched rows.

**Open.** No fix has been tried yet.

**Test.** [Its script](../../test/known/testdata/slow/last-round-of-a-sort-is-never-made-smaller.py) is expected to fail. `make known` runs it.
