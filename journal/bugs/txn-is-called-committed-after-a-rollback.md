# A txn is called committed after a rollback

After a table was rolled back to before a txn, the repeated call returned as a success though the table had none of its rows.

**How it showed.** An independent review of commits to tables found it. It gave `rows=10` on Delta after `restore`, and on Iceberg after `rollback_to_snapshot`.

**Cause.** Delta's `txn` action and Iceberg's table property both outlive a rollback.

**Fix.** If none of the txn's files is live, the history decides, and a txn that was rolled back is refused.

- In Iceberg, a second property keeps the place of the txn's snapshot. It was rolled back if the current snapshot's ancestors reach back beyond that place without it. This holds after that snapshot has expired.
- In Delta, each later `RESTORE` is followed to the latest version with the same files. It was rolled back if there is none since the txn. The `RESTORE`'s own parameters were not used, since they may be a time without a zone. That [missed a rollback after a delete](delete-hides-the-rollback-of-a-txn.md).

The night is not committed again, because a paused second caller would then bring back what the user had just taken out.

**Second fix.** Each commit to Iceberg records, in a property, the txns that the history shows to be rolled back. So a rollback is kept if Lockstep writes to the table before its snapshots expire: `test_the_next_commit_to_iceberg_remembers_a_rollback`. deltalake cannot list a table's txns, so Delta has no such record.

**Open.** Otherwise, once the table has had another commit and has cleared the rollback from its history, it looks like one whose rows were deleted or compacted. The txn then counts as committed again. Refusing there would refuse every old txn of a compacted table. Delta restores a table's properties, but deltalake cannot set one in the commit that adds our files. `test_gap_for_a_rollback_that_the_table_has_forgotten` shows it.

**Test.** `test_a_txn_that_was_rolled_back_is_not_called_committed`, `test_a_rollback_is_known_after_the_version_of_the_txn_has_expired`, and with Spark `test_a_txn_outlasts_sparks_checkpoint_and_not_its_restore`.

**Cost.** A repeated call lists the table's files. If the txn has none left in Delta, it reads the log since the txn. Iceberg has two properties for each txn.
