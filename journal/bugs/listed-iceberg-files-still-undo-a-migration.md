# An overwrite from a list of Iceberg files undid a change of schema

After a column was renamed and its name used again, an overwrite from a fresh list of the live files moved its values into the new column.

**Found by** an independent test of the fixes. Release 08eb69c1 has the bug too.

**Cause.** Listed files are read by the names that they were written with. [The first fix](stale-iceberg-schema-undoes-a-migration.md) covered only an input that is the table.

**Fix.** The commit fails if a live file that was read has another field id for a name than the table has, in structs too. It says to give the table itself.

**Cost.** A query that renames the column rightly by hand fails too.

**Test.** `test_an_iceberg_table_is_not_overwritten_from_files_whose_names_have_moved`.
