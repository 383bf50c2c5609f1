# A Delta timestamp partition without a zone shifts

A Delta partition whose timestamp the log spells without a zone is read as UTC, where Spark reads it in its session's zone.

**How it showed.** An independent review of commits to tables found it. We confirmed it with Spark 4.0.1 in Asia/Tokyo and `write.utcTimestampPartitionValues` off. Spark read midnight UTC, and deltalake nine o'clock. After Lockstep had replaced the partition with its own rows, Spark read nine o'clock too.

**Cause.** The log does not say which zone was meant. Lockstep reads the value as deltalake does, and writes it with a zone.

**Fix for the commit.** A job that has read the table keeps the spelling of each such value that it replaces, so Spark reads those rows as before. A job whose rows come from elsewhere still writes the zone: to keep the spelling always would shift those. deltalake's `partitions()` has the log's own text, where its actions have only the parsed value.

**At first a stated limit.** Lockstep's own reading stayed in UTC. No reader can know the zone: Spark writes the same log and files in Tokyo and in UTC, for instants that are nine hours apart. Refusing the spelling would refuse the latter, which are right.

**Fix for the reading.** That gave wrong times with no error, so the spelling is now refused until the table's `storage_options` say that it is UTC. Six decimals with no zone are deltalake's own older spelling, which means UTC.
Other zones are not taken: deltalake gives the log's text only for all partitions together, so a file's own spelling is unknown where a table has both.

**Test.** `test_a_partition_that_spark_reads_in_its_own_zone_keeps_its_spelling`, and `test_a_partition_that_the_log_spells_without_a_zone_is_refused_until_the_zone_is_given`.

**Cost.** Rows from elsewhere that such a job puts into such a partition share its spelling.
