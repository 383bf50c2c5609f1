# JSON in a union with a column of text becomes text

After such a union, a cast to `BLOB` gives other values than in DuckDB, with status 0.

**Found by** an independent test of the second fixes.

**Cause.** JSON [stays JSON](json-in-a-union-with-a-literal-is-text.md) only beside literals, which the binder can check.

**Open.** Nothing has been tried. Workers would have to check each text as JSON, as DuckDB does.

**Test.** [Its script](../../test/known/testdata/json-in-a-union-with-a-column-of-text-is-text.py) is expected to fail.
