# A glob read a failed Spark append

A glob such as `part*.parquet` or `day*/*.parquet` read the files of a Spark job that had not finished.

**How it showed.** An independent test of the fixes left one file of an append visible and another in `_temporary/`. Release 08eb69c1 has the bug too.

**Cause.** A glob with a prefix lists only that prefix, and whether to look for `_temporary/` beside it was decided from the glob's text.

**Fix.** The names that were found decide too. The same holds for Iceberg's and Paimon's logs.

**Cost.** One more listing for such a glob.

**Test.** `TestASparkJobThatHasNotFinishedIsRefused`.
