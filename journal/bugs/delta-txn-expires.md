# A Delta txn expires

On a Delta table with `delta.setTransactionRetentionDuration`, a txn that was repeated after that time was committed twice.

**How it showed.** An independent review of commits to tables found it. With a retention of a second, a compaction and a checkpoint, a night of 10 rows was committed again.

**Cause.** The record had the time of the commit, and checkpoints drop older ones.

**Fix.** It is dated the year 9999. A record of 08eb69c1 may have expired already, so on such a table a txn is refused if it has no record but has a directory of that release.

**What did not do.** The obvious fix is a record without a date. We recalled that Spark drops those as soon as a retention is set, and did not try it. The far date was tested with both writers.

**Test.** `test_a_txn_outlasts_deltas_retention`, `test_an_expired_txn_of_the_last_release_is_not_committed_again`, and with Spark `test_a_txn_outlasts_sparks_checkpoint_and_not_its_restore`.

**Cost.** Such a table's checkpoints keep a row for each txn.
