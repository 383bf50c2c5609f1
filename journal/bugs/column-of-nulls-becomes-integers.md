# A column of NULLs became integers

A column of Parquet's NULL type, or `SELECT NULL`, was written as `INTEGER` if a kernel made it.

**Found.** An independent review of wrong answers found it. The next query failed on `coalesce(note, 'none')`.

**Cause.** `Type.Field` wrote that kind as a plain INT32.

**Fix.** It has the NULL annotation, as when DuckDB writes it.

**Cost.** None that is known; it was not measured.

**Test.** `test_duckdb_reads_wide_decimals_and_nulls_after_a_union` in `python/tests/test_meaning.py`.
