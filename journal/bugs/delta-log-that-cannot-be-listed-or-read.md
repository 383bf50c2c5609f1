# On S3, a partition of a Delta table is joined with its dead files if its log may be neither listed nor read

**How it showed.** An independent review limited a user to one partition's prefix. The join had 20 rows where the table has 10, and status 0.

**Cause.** S3 refuses such a user in the same words whether or not a log exists. Refusing every table above which access ends would refuse most plain tables in shared buckets.

**Open.** It is narrower. A file is refused if it was found below a directory in which the job may not look for a log, and has a mark that plain writers do not leave:

- delta-rs names itself in the footer.
- Delta 4.5 on Spark stores a partition's column in its files, unless told not to. Spark alone never does so in a directory that it made for a partition, and only there do its names have `.c000` in place of `-c000`.
- Iceberg's files have names of their own kind and field ids, and Hudi's have names of their own kind and the column `_hoodie_commit_time`. These names were taken from the formats' sources and test tables.

For the rest no fix is possible. With Spark 4.3 and `delta.writePartitionColumnsToParquet` off, we wrote ten rows twice over a Delta table, and appended them twice to a plain one. Each partition then held two files called `part-00000-UUID.c000.snappy.parquet`, and all four were the same, byte for byte. The right answer is 10 rows for one and 20 for the other, and no reply that the job can get tells them apart. We know of no mark in the output of a Spark stream either. `verify` does not look for the marks.

**Test.** `TestDeltasOwnFilesAreRefusedWhereTheirLogMayNotBeLookedFor` and `TestAFormatsFilesAreKnownByNameAndFooterWhereItsLogMayNotBeLookedFor` in `join/internal/table`. The script `delta-log-that-cannot-be-listed-or-read.py` shows the gap.

**Cost.** Files that were copied out of such a table, to a prefix above which the job may not look, must be given as a list.

**Tries that failed.** Delta draws a UUID for each file, and Spark one for each write. So files that share one show a plain table, but files that share none show nothing: a plain table that gets one file a partition from each append looks the same, and would be refused.

**Closed** by a narrower contract: a root that ends in `name=value` is refused if its table's log may not be looked for, whoever wrote its files. The guess from Spark's names went, and the
script gave way to `TestAPartitionIsRefusedIfItsTablesLogMayNotBeLookedFor`. See [committed-files](../committed-files.md).
