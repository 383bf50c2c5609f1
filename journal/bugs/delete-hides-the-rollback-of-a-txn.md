# A delete hides the rollback of a txn

A txn whose rows were deleted from a Delta table, which was then restored to before the txn, was still reported as committed.

**How it showed.** An independent test of the fixes to commits saw it.

**Cause.** A `RESTORE` was [followed to the latest version with the same files](txn-is-called-committed-after-a-rollback.md). The delete had left the very files that the table had before the txn, so the restore seemed to lead to the delete.

**Fix.** A `RESTORE` that names a version is believed. One that names a time counts as a rollback if its files are those of any version before the txn, or if such versions are no longer in the log.

**Test.** `test_a_rollback_is_known_though_a_delete_had_left_the_same_files`.

**Cost.** After a restore by time, a repeated txn that has no live file loads the earlier versions, and is refused in doubt.
