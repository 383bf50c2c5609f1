# A txn is called committed after a rollback

After a table was rolled back to before a txn, the repeated call returned as a success though the table had none of its rows.

**How it showed.** An independent review of commits to tables found it. It gave `rows=10` on Delta after `restore`, and on Iceberg after `rollback_to_snapshot`.

**Cause.** Delta's `txn` action and Iceberg's table property both outlive a rollback.

**Fix.** If none of the txn's files is live, the history decides, and a txn that was rolled back is refused.

- In Iceberg, a second property keeps the place of the txn's snapshot. It was rolled back if the current snapshot's ancestors reach back beyond that place without it. This holds after that snapshot has expired.
- In Delta, each later `RESTORE` is followed to the latest version with the same files. It was rolled back if there is none since the txn. The `RESTORE`'s own parameters were not used, since they may be a time without a zone. That [missed a rollback after a delete](delete-hides-the-rollback-of-a-txn.md).

The night is not committed again, because a paused second caller would then bring back what the user had just taken out.

**Second fix.** Each commit to Iceberg records, in a property, the txns that the history shows to be rolled back. So a rollback is kept if Lockstep writes to the table before its snapshots expire. deltalake cannot list a table's txns, so Delta has no such record.

**What that left.** Once the table had had another commit and had cleared the rollback from its history, it looked like one whose rows were deleted or compacted, and the txn counted as committed again. Delta restores a table's properties, but deltalake cannot set one in the commit that adds our files.

**Third fix.** The burden of proof is turned round: a repeated txn succeeds only if one of its files is live, or there is proof of no rollback. We had rejected that, since it refuses every old txn of a compacted table, and a scheduler that backfills repeats just those.
What makes it bearable is that the proof can be handed on. Each commit notes how far back it knows of no rollback, from the history and from the last such note in it. A nightly job thus keeps the proof for good, in a table that keeps five days of history. The note lies in the commit and not in the table's properties, so a rollback takes it along. It replaces the second fix's properties.
Delta's note is a range, since deltalake retries an append by itself and a `RESTORE` may slip in before it.

A note speaks of one span of time, so a real rollback also ends the proof for all txns before it. Those, and the txns of a table that Lockstep has not written to within its retention, are refused once their files and their history are gone. The message says to look for the rows.

**Test.** `test_a_txn_is_not_called_committed_after_a_rollback_that_the_table_has_forgotten`, `test_nightly_commits_vouch_for_txns_whose_files_and_history_have_gone`, `test_a_txn_that_was_rolled_back_is_not_called_committed`, `test_a_rollback_is_known_after_the_version_of_the_txn_has_expired`, and with Spark `test_a_txn_outlasts_sparks_checkpoint_and_not_its_restore`.

**Cost.** A repeated call lists the table's files. If the txn has none left in Delta, it reads the log since the txn. Iceberg has two properties for each txn, and Delta two records. A commit to Delta reads the log back to our last commit, and 1,000 entries at most.
