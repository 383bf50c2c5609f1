# A Delta timestamp partition without a zone shifts

A Delta partition whose timestamp the log spells without a zone is read as UTC, where Spark reads it in its session's zone.

**How it showed.** An independent review of commits to tables found it. We confirmed it with Spark 4.0.1 in Asia/Tokyo and `write.utcTimestampPartitionValues` off. Spark read midnight UTC, and deltalake nine o'clock. After Lockstep had replaced the partition with its own rows, Spark read nine o'clock too.

**Cause.** The log does not say which zone was meant. Lockstep reads the value as deltalake does, and writes it with a zone.

**Open.** No reader can know the zone. Refusing the spelling would refuse the tables that Spark wrote in UTC, which are right. Keeping it when a partition is replaced would hide the shift for rows from the table itself, and cause one for rows from elsewhere. Neither was built.

**Test.** `test_gap_for_a_partition_that_spark_reads_in_its_own_zone`.

**Cost.** None.
