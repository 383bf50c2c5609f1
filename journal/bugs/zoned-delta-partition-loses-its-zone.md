# A Delta partition lost its zone

If a table had one time as a partition both with and without a zone, an overwrite from its own rows spelt both without.

**Found by.** An independent test of [the last fix](delta-timestamp-partition-without-a-zone.md), which read the log. Spark was not run. Outside UTC it would read the zoned rows some hours off. Release 08eb69c1 moved the other rows instead.

**Cause.** The spelling with no zone was kept for every row of that value.

**Fix.** Once they are read, the two kinds of row cannot be told apart. So a commit that has read the table and writes such a partition is refused. Its other partitions can still be replaced.

**Cost.** The refusal comes after the job. It also meets those whose Spark runs in UTC, since the log does not show that. They can write the result to a directory and replace the rows from there, which gives them all a zone.

**Test.** `test_a_partition_with_and_without_a_zone_is_not_merged`.
