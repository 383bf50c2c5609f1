# A table in memory with 2 GiB of nested text is refused

A pyarrow table with 2 GiB of text in a struct or a list, within 262,144 rows, "cannot be written as Parquet".

**Found by** an independent test of the Python package.

**Cause.** `_to_parquet.py` cuts pieces by rows, and `combine_chunks` can split only a flat column of strings at 2 GiB.

**Open.** No fix has been tried. Pieces could be cut by bytes too.

**Test.** `test/known/testdata/slow/table-in-memory-with-2-gib-of-nested-text-is-refused.py`, which is expected to fail.
