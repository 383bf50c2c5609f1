# One rank's empty data frame made a Python program's whole output unreadable for DuckDB

**How it showed.** A rank with no records wrote `pandas.DataFrame([])`. The job committed, and DuckDB raised on `out/*.parquet`. Who found it was not recorded.

**Cause.** That frame has no columns, and DuckDB refuses a Parquet file that has none.

**Fix.** `write` makes no file of a table with no columns.

**Test.** `test_a_table_with_no_columns_makes_no_file`.

**Cost.** None.

**Review.** With an empty index, such a frame has one column, the index, and DuckDB still raised. It makes no file either. A later file that had only some of the first one's columns was still committed, and DuckDB raised on it without `union_by_name`. It is now [rewritten with NULLs in the others](polars-cannot-read-a-programs-output.md).
