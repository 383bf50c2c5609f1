# A rerun deleted a user's Parquet conversion of a text output

If `_SUCCESS` was gone, the same command deleted any `.parquet` file that had the name of one of its text files.

**Found by** an independent test of the fixes. It was a regression.

**Cause.** [A restored job](frozen-publisher-blocks-a-restored-job.md) takes files with its id for its own, if they end as its logged files do, or in `.parquet`, since the log may have no file yet.

**Fix.** `.parquet` counts only until the job has committed. By then the log shows every ending.

**Cost.** None.

**Test.** `TestAUsersConversionOfAFileOutlivesARerun` in `test/api`.
