# An Iceberg overwrite fails after a partition column was dropped

If an Iceberg table had once been partitioned by a column that was since dropped, an overwrite ran its whole job and then always failed.

**How it showed.** An independent review of commits to tables found it. The commit said "scale does not match unknown".

**Cause.** pyiceberg writes a removed file's entry under its old partitioning, and looks for the types in the present schema.

**Fix.** It is given a schema that also has the dropped columns, from the table's earlier schemas. Spark 4.0.1 read the result in formats 1 and 2.

**Test.** `test_iceberg_after_its_partition_column_was_dropped`.

**Cost.** None.
