# A Python program committed files that readers then rounded or dropped columns of

**How it showed.** In an independent review's job, rank 0's total was the integer 0 and the others' were floats. DuckDB read 0.4 as 0.

**Cause.** Python infers each file's types from its values, readers take the first file's for all, and nothing compared them.

**Fix.** Ranks report a hash of their files' types. If those differ, the job gets one more round, in which rank 0 fails it unless the first file's columns hold every other file's values. So a job whose later files are only narrower still runs. Files with no rows get names that sort last, and `dataset()` goes by the order of the names, as other readers do.

**Test.** `test_a_mistake_fails_the_job_at_once`, and `test_files_that_differ_are_committed_if_they_read_back_as_they_were_written`.

**Cost.** A rank saves a small description of its files in each round in which it writes, and reads the one before. A job whose files differ has one more round, and learns of a misfit only at its end. An output of two unrelated kinds of table is no longer committed.

**Review.** The types alone decided, so jobs failed that had been exact: pandas makes floats of a rank's integers if one is NULL, and all readers got the integers back. For numbers and timestamps a file now says which other types hold its values. Three outputs were still committed that did not read back: empty lists passed for NULLs in a column of text; ordered categories that differed between the files gave a wrong maximum, and now fail the job; and a first file with few categories had indices too narrow for a later file's, so all are now written with 32 bits. `write` also takes Polars's categories and structs of strings, on which it had always raised. `test_the_first_file_s_types_need_to_hold_only_the_values_that_were_written`, `test_polars_s_categories_and_structs_of_strings_can_be_written`, `test_a_mistake_fails_the_job_at_once`.

Decimals were refused by their declared digits, so that 1.500 could not follow 1.25. A file now says how many digits its values need. The same two tests have the cases. That first let a decimal32 take a wider file's long decimals, which pyarrow reads as 0. Those are refused again.

Later: [exact mixes of numbers were refused](python-output-of-mixed-numbers-is-refused.md), and [some layouts made pyarrow raise](python-output-layouts-make-pyarrow-raise.md).
