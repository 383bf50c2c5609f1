# `ORDER BY` with `--partition-by` can fail for too many files

A sorted query with thousands of partition values failed for too many small files.

**Found by.** An independent test of the real command.

**How it showed.** 2.4M rows had 3,000 values, on two workers of 128 MiB. A worker wrote over 40,000 files. Without `ORDER BY` the job writes 3,010.

**Cause.** A step that is sorted may not be sorted again by partition (`step.sink`), and nothing puts the partition columns before the sort's keys.

**Open.** No fix has been tried yet.

**Test.** [Its script](../../test/known/testdata/slow/sorted-partitioned-query-fails-for-its-files.py) is expected to fail. `make known` runs it.
