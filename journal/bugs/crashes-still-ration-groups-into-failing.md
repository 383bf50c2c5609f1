# After a crash, a `GROUP BY` with values of many megabytes can fail

One crash of a worker failed a query whose groups each held 8 MB, though it fitted its workers of 256 MiB.

**Found by.** An independent test of [the fix for a single group](one-crash-rations-a-job-into-failing.md). 08eb69c1 answers this query.

**Cause.** [After a crash the job is planned for less memory](../smaller-before-again.md), so the groups are spilled. A spilled row of that size is too large to be read back. That fails in a worker, and the ration grows again only for the planner's own errors.

**Open.** No fix has been built. Undoing the ration was rejected, since without it many more jobs die three times of one plan. A worker could report a row that is too large under a ration as a shortage, and the step begin again with more.

**Test.** [Its script](../../test/known/testdata/slow/crashes-still-ration-groups-into-failing.py) is expected to fail. `make known` runs it.
