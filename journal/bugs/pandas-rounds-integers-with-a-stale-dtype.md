# pandas rounded integers that had replaced floats or times

After a left join, pandas read 2^60 + 1 as a float if the input's metadata still called that column floats, timestamps or durations.

**Found by** an independent review of pandas' metadata, as a lead. We then replaced columns of 14 dtypes with 11 types each, and compared what pandas reads from input and output.

**Cause.** pyarrow's `set_column` keeps the old dtype. Only dtypes of integers, booleans and objects became one that holds NULLs.

**Fix.** Plain integers of 64 bits get their own dtype in place of those three too, if an Arrow schema confirms the type.

**Not changed.** pandas casts booleans, dates and times to a stale `int32[pyarrow]` in the input. In the output it reads their true values.

**Cost.** None.

**Test.** `test_integers_that_replaced_another_column_stay_exact_in_pandas` in `python/tests/test_meaning_edges.py`.
