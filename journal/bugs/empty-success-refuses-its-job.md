# A `_SUCCESS` that the store had emptied or cut made its own job's command refuse

**How it showed.** We cut the `_SUCCESS` of a finished join to 0 and to 50 bytes. The same command ended with status 2 and called the file a stranger's. So did another job with `--overwrite`.

**Cause.** [A damaged `_SUCCESS`](damaged-success-outlives-its-coordinator.md) was known by having the right size. A job with `--overwrite` knew an earlier job's only if it could read that job's id in it.

**Fix.** It is also the job's if it is the beginning of the right text, as an empty one is. As before, the job's log must be committed, and the visible files must be the log's. So Spark's empty `_SUCCESS` is not taken for ours if Spark has added a file, or removed them all. A job with `--overwrite` applies the same test, with the earlier job's log.

**Review.** `--overwrite` was still refused if the job had written no files, since only a file led to its log, or if one of its files was lost too. Now every log in the location is tried, and the visible files need only all be the log's. At least one must be left, if the log has any: an empty `_SUCCESS` where all files have gone is also what Spark leaves when it writes no rows. The same command makes the lost file again.

**Test.** `TestASuccessThatIsEmptyOrCutIsStillItsJobs`, `TestAnEmptySuccessIsStillItsJobsIfAFileIsLostToo`, `TestAnEmptySuccessOfAJobWithoutFilesIsOverwrittenUnlessItStandsOverAStrangers` and `TestAnotherProgramsSuccessIsLeftAlone` in `internal/location`.

**Cost.** An empty `_SUCCESS` that somebody else has put over a job's files, and no others, is replaced by the job's. It held nothing.
