# A commit's files gain a column

A list of the files that Lockstep had committed to a partitioned table was read with an extra column `p0`, and for Delta without the partition column.

**How it showed.** An independent review of commits to tables found it. It was a lead, which the test confirmed.

**Cause.** The directories `p0=VALUE` only carry a value to the commit, and were taken for Hive's.

**Fix.** They are ignored for files with field ids, as Iceberg's have. Delta's files lack the partition columns, so a job that reads all their columns is refused, and told to give the table or `dataset()`. Under Delta's column mapping the files have ids too, and a list of them gives just what they store.

**Test.** `test_a_commits_files_are_an_input_without_an_invented_column`.

**Cost.** None.
