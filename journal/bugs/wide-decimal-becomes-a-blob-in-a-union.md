# A wide decimal became a BLOB in a union

DuckDB read a decimal of more than 38 digits as a `BLOB` once it had gone through `UNION ALL` or `CASE`.

**Found.** An independent review of wrong answers found it. pyarrow still read decimals.

**Cause.** `expr.typeOf` kept only the logical type of such a column. DuckDB goes by the older annotation, with its precision and scale.

**Fix.** It keeps both.

**Cost.** None that is known; it was not measured.

**Test.** `test_duckdb_reads_wide_decimals_and_nulls_after_a_union` in `python/tests/test_meaning.py`.
