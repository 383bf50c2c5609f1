# Small workers write a flood of files to an Iceberg table with many buckets

A commit to an Iceberg table with 1,024 buckets wrote about as many files as rows.

**Found by.** An independent review of the promises.

**How it showed.** A worker of 64 MiB had written 180,025 rows in 129,140 files after 272 s. With a column of 1,024 values, 4M rows took 35 s and 1,380 files.

**Cause.** When there are too many files, the rest is sorted by the transform's source column and not by its value (`Fit.Dividing`). That brings no bucket together, and each small round writes to all of them.

**Open.** No fix has been tried yet.

**Test.** [Its script](../../test/known/testdata/slow/bucketed-table-gets-a-flood-of-files.py) is expected to fail. `make known` runs it.
