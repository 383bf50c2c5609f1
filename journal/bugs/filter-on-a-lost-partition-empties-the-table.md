# A filter on a lost partition emptied the table

An overwrite from a dataset of a Delta table's files dropped every row, if it filtered or joined on the partition column that they lack.

**Found by** an independent test of the clients.

**Cause.** The check looked only for NULL in the result.

**Fix.** The package tells the command which columns of each input would differ from the table's, and a job that reads one is refused before it begins.

**Cost.** Such a job's arguments have the new member `unreadable`. Files without the column are refused even if their partition is NULL.

**Test.** `test_a_partition_column_that_the_files_lack_is_no_filter_and_no_key`.
