# An Iceberg file with only some field ids was misread

A file that had been added to an Iceberg table, and had field ids for only some columns, gave NULLs and other columns' values.

**How it showed.** An independent test of the connectors joined plain Parquet with an Iceberg table, and gave the output to pyiceberg's `add_files`. Lockstep then read `age` as `pos`.

**Cause.** A join's output keeps the ids of its Iceberg input. The reader went by ids if any column had one. pyiceberg does so only if all have, and otherwise goes by the table's name mapping.

**Fix.** The reader and `verify` follow pyiceberg, for nested fields too.

**What else was weighed.** The first rule held for any table with both ids and stored names. But Delta gives no ids to the parts of a list, so its sound files would have been read by name. It now holds only if the table's own fields all have ids.

**Cost.** None.

**Test.** `test_a_file_with_only_some_field_ids_is_read_by_the_name_mapping`.
