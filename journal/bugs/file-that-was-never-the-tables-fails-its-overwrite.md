# A file that was never the table's failed its overwrite

An overwrite from `TABLE/_staging/tonight.parquet` failed, saying that this is no live file.

**Found by** an independent test of the clients.

**Cause.** Every Parquet file below the table's directory counted as its own.

**Fix.** Hidden folders in that directory are left out.

**Cost.** None.

**Test.** `test_a_file_in_a_hidden_folder_of_a_table_is_none_of_its_dead_ones`.

**Open.** A list of another table's files in a shared `write.data.path` still fails, since they look like forgotten ones. Give that table itself.

**Later.** These checks gave way to [one rule](../overwrite-from-the-table-itself.md): a table's files are refused before the job. Hidden folders are still the user's.
