# `result.dataset()` turned Spark's timestamp 9999-12-31 into one of 1816

**How it showed.** An independent tester joined a table with `valid_to = 9999-12-31`, stored as `INT96`, and read the result from Python. The files were right, but every timestamp outside the years 1677 to 2262 came back as another, with no error.

**Cause.** The package opened the files with pyarrow's default, which takes `INT96` for nanoseconds and lets them wrap.

**Fix.** `dataset()` reads such columns, nested ones too. It keeps nanoseconds if they hold every value, takes microseconds if those do, and otherwise raises `Error`. Microseconds for all would have cut what Impala or pyarrow wrote, and a footer cannot tell: `INT96` has no statistics, and one output has the columns of two writers.

**Tests.** `test_a_result_s_dataset_does_not_wrap_a_far_timestamp` and `test_a_result_s_dataset_does_not_cut_nanoseconds`.

**Cost.** `dataset()` reads the `INT96` columns once before it returns, or three times if they have a far date, and their unit depends on the values. Any other output costs one more footer. pyarrow has one unit for a whole dataset, so far dates beside nanoseconds must be read from `files()`.
