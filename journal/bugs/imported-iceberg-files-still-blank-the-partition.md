# An overwrite from an imported Iceberg table's files made its partition column NULL

Files that Iceberg had taken over from Hive lack their partition column, so an overwrite from a dataset of them lost it.

**Found by** an independent test of the fixes. It was a regression.

**Cause.** [The first fix](overwrite-from-live-files-blanks-the-partition.md) assumed that only Delta's files lack such a column.

**Fix.** [The footers now say](upsert-from-live-files-still-blanks-the-partition.md) which files do, for either format.

**Cost.** None.

**Test.** `test_imported_files_that_lack_their_partition_column_do_not_replace_their_iceberg_table`.
