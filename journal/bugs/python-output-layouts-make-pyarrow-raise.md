# A Python program committed files that pyarrow could not read as one table

**How it showed.** One rank wrote string views and another a dictionary, or one lists of a fixed size and another longer lists. DuckDB read the output, and pyarrow raised. Who found it was not recorded.

**Cause.** Only the types of the single values were compared. pyarrow also casts each file to the layout that the first one's Arrow schema names.

**Fix.** Views are written as plain arrays, so those files agree. For other layouts, the round that compares the files asks pyarrow whether it can cast one to the other, and checks the two things that depend on values: the lengths of lists, and NULLs in a struct's member that allows none. That also catches a column of NULLs whose type cannot be cast to the first file's.

**Test.** `test_files_of_different_types_are_committed_if_pyarrow_and_duckdb_get_every_value_back`, `test_a_mistake_fails_the_job_at_once`.

**Cost.** A column of views reads back as large strings, binaries or lists. Files that differ only in layout now cost the extra round.
