# Small workers write a flood of files to an Iceberg table with many buckets

A commit to an Iceberg table with 1,024 buckets wrote about as many files as rows.

**Found by.** An independent review of the promises.

**How it showed.** A worker of 64 MiB had written 180,025 rows in 129,140 files after 272 s. With a column of 1,024 values, 4M rows took 35 s and 1,380 files.

**Cause.** When there are too many files, the rest is sorted by the transform's source column and not by its value (`Fit.Dividing`). That brings no bucket together, and each small round writes to all of them.

**Fix.** The sort's key is the transform's value. `expr.Partition` casts the column to the table's type and calls the code that names the directories, so the two cannot disagree.

**Cost.** The transform is computed for the sort as well as for the write. That was not measured.

**Test.** `test_a_sorted_query_in_a_table_goes_by_the_transforms_value` uses the same keys through `ORDER BY`, which takes seconds. The review's job, with 1,024 buckets in 64 MiB, was also run again and passed.
