# Statistics in Iceberg's manifests decided which rows a job read

A job read deleted rows of an Iceberg table, or missed live ones, if the table's manifests had false statistics.

**Found by** looking at each use of a statistic, once Parquet's footers had proved false for several writers. Our tests forge such manifests; we ran no writer that makes them.

**Cause.** We gave pyiceberg no filter, and so believed that it skipped nothing. Its scan still goes by three statistics:

| Statistic | If it is false | Reports |
|---|---|---|
| A position delete file's bounds of `file_path` | The deleted rows come back | ClickHouse/ClickHouse#118113 has inverted ones. Paths are cut to 16 bytes by some writers (apache/iceberg#6694) |
| A file's `record_count` | At 0 the file is skipped | ClickHouse wrote another count than the file's (ClickHouse/ClickHouse#104321) |
| A manifest's least sequence number | Its delete manifests are skipped | None found |

Our own overwrite went by a manifest's counts of files, and would have left the rows of one that counts 0. Writers have got those wrong too (icelake-io/icelake#280, ClickHouse/ClickHouse#121222).

**Fix.** A manifest does not name its writer, so there can be no list of sound ones. The package reads all manifests itself, and a delete file applies to the paths that it holds, by sequence number.
That also replaced the special path for partitions that are NaN, and a second matching of deletes for `result.files()`. A catalog that plans scans on its server is still believed.

**The other uses.** Delta's statistics decide nothing: the package asks deltalake only for partitions, and the command checks a deletion vector against the file's own rows.
The bounds that we commit come from our own files' footers, and leave out lists and maps. A dataset's stored partition column is taken from its statistics only for writers that get them right, and is read otherwise.

**Cost.** A delete file whose data files have all been rewritten is read, unless it is older than all of them.

**Tests.** `test_a_delete_file_applies_to_the_paths_that_it_holds_whatever_its_bounds_say`, `test_counts_of_zero_in_manifests_hide_no_file_from_a_job_or_an_overwrite`, `test_a_stored_partition_column_is_read_if_its_writer_miscounts_nulls`.
