# A dataset was joined with the values that its files stored, where pyarrow takes those of its directories

**How it showed.** An independent tester filed timestamps under their day, in a column that the files stored too. pyarrow gives the directory's value in every row, and the join gave the stored ones, with status 0. So it went with booleans and doubles, and with any type in files without statistics.

**Cause.** The command takes a column from the files if all of them store it, and compares it with the path only by the statistics of strings, integers and dates. The package relied on that.

**Fix.** For a dataset or a Delta table the package compares the column with each file's partition value, and refuses a difference, as the command does where it sees one. A job that does not read the column runs as before. Iceberg goes by the stored values, so it needs no check.

**Tests.** `test_a_stored_partition_column_must_hold_the_partition_s_value` and `test_a_stored_partition_column_may_differ_if_the_job_does_not_read_it`.

**Cost.** For such a column each footer is read again. The column itself is read by the caller's process, unless it is of strings, signed integers, booleans or dates and its statistics settle the matter. The table is refused rather than given the partition's values, since a list cannot state a timestamp or a double.

**A regression.** The check refused two columns that agreed with their paths: a `time64[ns]` with digits below a microsecond, which Python's times drop, and a `float16` under pyarrow 22, which cannot list its distinct values. The partition's time is now taken from pyarrow's own first row of each file, which costs that read, and a `float16` is compared as a `float32`: `test_a_stored_partition_column_may_have_values_that_python_lacks`.

**Negative zero.** An independent review found that a file with -0.0 passed under `p=0`, since Arrow calls the two equal. Floats are now compared as text, which also replaced the special cases for NaN and `float16`: `test_a_stored_float_must_be_its_partition_s_value_with_its_sign`.
