# An overwrite from a Delta table's own files made its partition column NULL

A Delta table that was overwritten from a dataset of its live files lost every value of its partition column.

**Found by** an independent review of the Python client. It was a regression: 08eb69c1 refused the call.

**Cause.** Delta's files lack their partition columns, and pyarrow takes none from paths unless it is told to. Since [a missing partition column became NULL](missing-partition-column-is-refused.md), nothing stopped such a job. The same went for `files()` of a table with column mapping, and for paths without partitions.

**Fix.** A commit that replaces rows fails if an input other than a table has live files of its target, and such a column is NULL in all that was written. It says to give the table itself.

**Not chosen.** To refuse a missing partition column for every mode that replaces rows. That breaks the promise again for a job that never read the table.

**Cost.** The job has run by then. One from a list whose rows really are all in the NULL partition fails too, and the advice works for it.

**Test.** `test_files_that_lack_their_partition_column_do_not_replace_their_table`.

**Widened later,** for [new rows](upsert-from-live-files-still-blanks-the-partition.md) and [Iceberg](imported-iceberg-files-still-blank-the-partition.md).
