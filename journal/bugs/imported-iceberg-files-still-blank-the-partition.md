# An overwrite from an imported Iceberg table's files made its partition column NULL

Files that Iceberg had taken over from Hive lack their partition column, so an overwrite from a dataset of them lost it.

**Found by** an independent test of the fixes. It was a regression.

**Cause.** [The first fix](overwrite-from-live-files-blanks-the-partition.md) assumed that only Delta's files lack such a column.

**Fix.** [The footers now say](upsert-from-live-files-still-blanks-the-partition.md) which files do, for either format.

**Cost.** None.

**Test.** `test_new_rows_do_not_hide_that_the_old_have_lost_their_partition` covers the rule with Delta. The review's script for Iceberg holds, and is not in the repository.
