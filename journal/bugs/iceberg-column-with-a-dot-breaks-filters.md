# An Iceberg column with a dot breaks filters

After Lockstep's commit, pyiceberg raised for any filter on a column such as `locus.position`.

**How it showed.** An independent review of commits to tables found it. The scan failed with "No match for FieldRef.Nested".

**Cause.** Iceberg's writers store such a column as `locus_x2Eposition`, and pyiceberg takes a dot in a file's column for a struct's member.

**Fix.** A name with a dot is stored as they do. Other names stay, since readers go by field ids.

**Test.** `test_icebergs_names_with_dots` and `test_a_table_is_read_as_if_its_own_library_had_written_it`, which also filters on a name with a space.

**Cost.** A pyarrow dataset of files cannot rename a column. So for a table with such a name, `result.dataset()` reads the commit's rows into memory.
