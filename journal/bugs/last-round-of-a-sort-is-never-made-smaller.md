# A job fails if writing a sort, groups or unmatched rows takes longer than a worker lives

The round that writes a sort's rows was never made small enough for its workers' lives.

**Found by.** An independent review of the promises.

**How it showed.** With links of 24 Mbit/s and lives of 6 s, the same round was tried four times and the job failed. Without `ORDER BY` it finishes.

**Cause.** `Deal` gives that round all undecided buckets, and `Overran` halves only open passes. Such a round also writes groups, and a right or full join's unmatched rows.

**Fix.** By [one rule](../smaller-before-again.md), a rank's 16 buckets become 8, then 2, then 1 with each overrun. Such a deciding gets rounds of its own, since a rank that decides saves neither its rows nor its flags.
A new worker loads only the buckets that it is to decide.

**Rejected.** Halving once at each overrun, as open passes did, never gets to one bucket in a round's four tries. Open passes now shrink in the same steps.

**Cost.** A lifetime for each overrun, and a worker's set is then saved. One bucket that outlasts a life still fails the job.
`one-bucket-outlasts-its-worker.py` in `test/known` shows that.

**Test.** `TestASortThatOutlastsItsWorkersIsWrittenInSeveralRoundsAndInOrder`, and the two after it for groups and for unmatched rows.
