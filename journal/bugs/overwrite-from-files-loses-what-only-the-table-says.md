# An overwrite from files loses what only the table says

An overwrite from files loses what only the table says.

**Found by** an independent review of the Python client.

**How it shows.** `SELECT * FROM t` with `mode="overwrite"` returns, and:
1. `default`: an Iceberg column was added with `default_value=2`. From a fresh list of the live files it becomes NULL in all old rows.
2. `mapped`: a Delta table got column mapping, `dp` was renamed, and another `dp` added (the script writes that commit by hand). From `file_uris()` the old values move into the new column.
3. `dotted`: the input is an earlier `result.dataset()` of an Iceberg table with a column such as `info.dp`. Another writer's later append is dropped. Without the dot the call fails, as it should.

**Control.** With the table itself as the input, all three keep their rows.

**Cause.** python/src/lockstep/_misread.py:26-29 minds a lacking column only if it is a partition (1). `_moved` goes by field ids, which Delta's files from before the mapping lack (2). `_iceberg_target._Rows` is staged like any frame, so `Reading.note` does not see the table's files in it (3).

**Fix.** We did not add three more checks. By [one rule](../overwrite-from-the-table-itself.md), a table's files are refused as the input of its overwrite, and `_Rows` carries its URLs.

**Test.** `test_a_tables_files_are_refused_before_the_job_however_they_are_named`, `test_a_commits_rows_in_memory_count_as_its_files`.
