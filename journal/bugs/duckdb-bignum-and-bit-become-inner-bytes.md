# DuckDB's BIGNUM and BIT became their inner bytes

A DuckDB relation's `BIGNUM` 10 came out as the bytes 80 00 01 0A, and a `BIT` likewise, where its own file has text.

An independent test of the fixes to tables in memory found it.

DuckDB's Arrow stream has its inner form for both. They are now cast to `VARCHAR` first, in nested parts too, where `HUGEINT` is cast. Having DuckDB write the pieces would also have done, but [those have no checksums](libraries-own-writers-lose-what-pyarrow-kept.md).

Shown by `test_duckdb_s_bignums_and_bits_are_text` in `python/tests/test_frames_as_files.py`.
