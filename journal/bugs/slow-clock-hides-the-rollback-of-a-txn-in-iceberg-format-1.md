# A slow clock hid a rollback in Iceberg's format 1

A `txn` that was rolled back was called committed, if its machine's clock was behind the one before.

**Found by** an independent test of the clients, with a patched clock.

**Cause.** Format 1 has no sequence numbers, so snapshots were ordered by their times.

**Fix.** There, each of our snapshots states its place in its summary: its time, but above every place that the table knows. Places of earlier releases are times too, so both compare.

**Test.** `test_a_slow_clock_hides_no_rollback_in_icebergs_format_1`.
