# A missing partition column is refused

A result that lacked a table's nullable partition column was refused, though missing columns are promised to be NULL.

**How it showed.** An independent review of commits to tables found it. The same result was committed to a table without partitions.

**Cause.** `fit.New` wanted each partition column in the result.

**Fix.** Its rows go to the NULL partition.

**Test.** `test_a_partition_column_that_the_result_lacks_is_null`. It replaces a line of `test_what_cannot_fit_is_refused_before_the_job` that demanded the refusal.

**Cost.** None.
