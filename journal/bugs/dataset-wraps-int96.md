# `result.dataset()` turned Spark's timestamp 9999-12-31 into one of 1816

**How it showed.** An independent tester joined a table with `valid_to = 9999-12-31`, stored as `INT96`, and read the result from Python. The files were right, but every timestamp outside the years 1677 to 2262 came back as another, with no error.

**Cause.** The package opened the files with pyarrow's default, which takes `INT96` for nanoseconds and lets them wrap.

**Fix.** `dataset()` reads such columns, nested ones too. It keeps nanoseconds if they hold every value, takes microseconds if those do, and otherwise raises `Error`. Microseconds for all would have cut what Impala or pyarrow wrote, and a footer cannot tell: `INT96` has no statistics, and one output has the columns of two writers.

**Tests.** `test_a_result_s_dataset_does_not_wrap_a_far_timestamp` and `test_a_result_s_dataset_does_not_cut_nanoseconds`.

**Cost.** `dataset()` reads the `INT96` columns once before it returns, or twice if they seem to have a far date, and their unit depends on the values. Any other output costs one more footer. pyarrow has one unit for a whole dataset, so far dates beside a column of nanoseconds first raised. Such a dataset now reads each column in its own unit, and holds its rows in memory: `test_a_result_s_dataset_has_far_dates_beside_a_column_of_nanoseconds`.

**A regression, fixed.** An independent tester found that `dataset()` then raised for a date of birth in 1965. pyarrow 22 writes a time before 1970 as the next day and a negative count of nanoseconds. pyarrow reads the count as unsigned, which wraps to the right value in nanoseconds and is 2^64 ns late in any other unit, so 1965 seemed to be 2549. Where a date seems far, the package now looks at the stored bytes, which pyarrow gives it for a copy of the footer that calls them binaries. The check of a [stored partition column](dataset-partition-loses-to-file.md) had the same false reading, and now compares `INT96` in nanoseconds. Such a time in one column with a far date, or before 1677, still raises: pyarrow has no unit that reads it rightly. Tests, run with pyarrow 22 and 27: `test_a_result_s_dataset_tells_a_time_that_is_counted_backward_from_a_far_one` and `test_a_stored_partition_column_may_be_counted_backward`. The test of far timestamps now stores them in Spark's form under either version.

**Not chosen.** To tell the two by their last digits. pyarrow reads them alike in every unit, so that would be a guess for timestamps with nanoseconds.
