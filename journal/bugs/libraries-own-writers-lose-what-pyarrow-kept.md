# The libraries' own writers lost what pyarrow had kept

Letting Polars and DuckDB write a table in memory shifted a joined relation's columns, and brought six more regressions, none of which was released.

**Found by** an independent test of that fix.

**Our wrong guess** was that a library's own file is always at least as good as pyarrow's copy. It is the right measure for types, but not for anything else.

| Case | How it showed | Fix |
|---|---|---|
| joined-duckdb-relation-shifts-its-columns | After `a.join(b, "key")`, b's columns had their neighbours' values. We chose columns by position, which counts the key that `USING` hides | `SELECT *` comes first, and only a relation with a HUGEINT is projected |
| damaged-copy-of-a-polars-or-duckdb-table-is-used | A flipped bit in the copy was committed, since neither writes checksums | pyarrow writes the pieces again |
| polars-or-duckdb-table-gets-pages-too-large | Workers of 128 MiB could not read the copy | The same |
| relation-without-file-access-is-refused | A connection with `enable_external_access=false` could not write it | The same |
| polars-int128-becomes-a-blob | It sorted as bytes, and pyarrow could not open the output | pyarrow refuses it, as before |
| duckdb-relation-loses-microseconds-of-intervals | DuckDB's file has milliseconds | The same |
| kept-pandas-metadata-spoils-the-output | pandas could not parse its own nested `ArrowDtype`, and read a column that pyarrow had cast by its old dtype | Such entries are dropped |

Staging a relation of 40 million rows had also taken 16 s for 3, in one run.

**What is left.** DuckDB still writes a relation that has a UUID, JSON, GEOMETRY, TIMETZ or VARIANT. That needs access to files, and has the pages of DuckDB's own files, without checksums.

**Tests.** `test_a_joined_relation_keeps_its_columns_in_place`, `test_a_copy_has_checksums`, `test_a_relation_needs_no_access_to_files`, `test_what_a_file_would_change_is_refused` and
`test_pandas_is_told_no_dtype_that_is_stale_or_that_it_cannot_parse` in `python/tests/test_frames_as_files.py`. The size of pages has no test of its own.
