# On S3, a partition of a Delta table is joined with its dead files if its log may be neither listed nor read

**How it showed.** An independent review limited a user to one partition's prefix. The join had 20 rows where the table has 10, and status 0.

**Cause.** S3 refuses such a user in the same words whether or not a log exists. Refusing every table above which access ends would refuse most plain tables in shared buckets.

**Open.** It is narrower. delta-rs writes nothing but Delta tables, and names itself in each file's footer. Such a file is now refused if it was found below a directory in which the job may not look for a log. Spark writes a Delta table's files with the library that it uses for plain ones, and the other formats have no mark that we know of, so for those every reply that the job gets is the same as for a plain table. `verify` does not notice either kind.

**Test.** `TestDeltasOwnFilesAreRefusedWhereTheirLogMayNotBeLookedFor` in `join/internal/table`. The script `delta-log-that-cannot-be-listed-or-read.py` shows the gap.

**Cost.** Files that were copied out of such a table, to a prefix above which the job may not look, must be given as a list.
