# pandas rounded the large integers of a Python program's output, with status 0

**How it showed.** In an independent tester's program, every rank wrote a frame from DuckDB, which has `int64` if there is no NULL and `Int64` if there is. Rank 0 had none. `pd.read_parquet` then gave 2^60 + 1 as 2^60. Each file alone was read exactly.

**Cause.** pandas takes the first file's dtypes for all, and for a NULL it makes floats of NumPy's integers. The files' Arrow types were equal, so they were not compared.

**Fix.** They are now compared if their frames differ in this. The job fails if the first file has NumPy's integers, another has a NULL there or lacks the column, and some value is beyond 2^53. The message says to use `Int64`.

**Test.** `test_a_job_fails_if_pandas_would_round_its_frames_integers_for_another_file_s_null`.

**Cost.** Such a job used to commit files that DuckDB and pyarrow read exactly. One whose frames differ harmlessly has one more round.

**Not chosen.** The first file is staged before the others are known, so it cannot be mended as [a join's](pandas-rounds-a-column-that-a-file-lacks.md) is. To call all integers `Int64` would change the dtypes of every output that is right.

**The first fix was wrong both ways.** An independent tester found that integers were still rounded if the first file's column was of dtype `object` or `category`, or not from a frame, and that a job now failed for values beyond 2^53 that doubles hold, such as whole seconds in nanoseconds. The rule is now that a job fails if pandas reads a file's column exactly by itself, doubles do not hold its values, some file with rows has a NULL there or lacks the column, and the first file does not call it `Int64`, `UInt64` or `int64[pyarrow]`. For an index pandas ignores those. A job that writes no frame never fails for this. Frames of equal types have one more round if only some have a NULL in such a column. Test: `test_a_job_of_frames_fails_only_if_pandas_would_change_a_file_that_it_reads_exactly_alone`.

**Open.** Integers in lists and structs are not looked at. With pandas 3.1 and pyarrow 27, those in structs stayed exact. Those in lists are rounded if another file's lists hold a NULL: `test_gap_a_job_fails_if_pandas_would_round_the_integers_in_its_lists`. No fix was tried.

**Closed.** The rule now holds for every place in a column, and not only for whole columns. A list that is empty or NULL has no NULL among its elements, so it fails nothing. Structs count too: they had stayed exact only because each file's rows were converted apart, and were rounded after `combine_chunks`. `test_a_job_fails_if_pandas_would_round_the_integers_in_its_lists_or_structs` replaces the expected failure.
