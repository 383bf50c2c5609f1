# pandas could not open an output with a nested `ArrowDtype`

If pandas had saved an input's list, struct or map with `dtype_backend="pyarrow"`, it raised on the output.

**Found by** an independent review of SQL on pandas' files. pandas raises on such an input too, but it read the groups and unions of 08eb69c1.

**Cause.** The output repeated the input's dtype, which pandas writes but cannot parse.

**Fix.** Such a dtype is taken for `object`. So are Arrow's dictionaries, extensions and bytes of a fixed size, on which pandas raises too.

**Cost.** None.

**Test.** `test_pandas_is_told_no_arrow_dtype_that_it_cannot_parse` in `python/tests/test_meaning_edges.py`.
