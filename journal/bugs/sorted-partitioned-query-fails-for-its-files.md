# `ORDER BY` with `--partition-by` can fail for too many files

A sorted query with thousands of partition values failed for too many small files.

**Found by.** An independent test of the real command.

**How it showed.** 2.4M rows had 3,000 values, on two workers of 128 MiB. A worker wrote over 40,000 files. Without `ORDER BY` the job writes 3,010.

**Cause.** A step that is sorted may not be sorted again by partition (`step.sink`), and nothing puts the partition columns before the sort's keys.

**Fix.** The partitions' values go before the keys of the query's last sort, which keeps each partition's order. With a `LIMIT` there are two sorts, since the first order picks the rows.

**What was weighed.** Sorting again only once the files are too many would need the sort's keys, which the output may lack. Sorting by a table's source column would break the order within a month or a bucket, so this needed [the transform's value](bucketed-table-gets-a-flood-of-files.md).

**What the first version missed.** The sort can give one worker all of the small partitions, which used to be spread. That would have passed the limit on a worker's values, so in a sorted step one worker may have as many as all together. They must still fit its memory, at about 3 KiB each.

**Cost.** Longer keys, and the second sort after a `LIMIT`. Neither was measured.

**Tests.** `python/tests/test_partition_order.py`, where three workers wrote 33 files for 11 partitions, and `TestASortMayGiveOneRankAllThePartitions`.
