# A DuckDB relation's ENUM is compared as text

A query on a DuckDB relation orders an `ENUM` by its text, where DuckDB goes by the order of its values.

An independent test of the fixes to [column meanings](../meaning-in-the-type.md) found it.

It is open. The likely cause is that DuckDB exports a dictionary that is not marked as ordered.

No fix was tried, for lack of time. Marking the dictionary as ordered would have a plain `SELECT` of it refused. Noting its values as Polars does for an enum looks better, but a comparison with any other string would then be refused, and the pieces that DuckDB writes itself would lack the note.

Shown by `test/known/testdata/duckdb-enum-is-still-compared-as-text.py`.
