# Rewriting repeated text killed workers

Giving one schema to a file with a million copies of a long string killed three workers for their memory, though `08eb69c1` committed that job.

**Found by** an independent test of the fixes.

**Cause.** [The last fix](rewrite-of-an-output-kills-workers.md) sized its batches by the footer's `total_byte_size`. That is the size after dictionary encoding, so a whole row group of 500 MB was decoded at once.

**Fix.** Rows are measured as decoded: the first 16 of a row group, and then all, in batches of at most 4,096. The widest batch sets the size of the pieces.

**Rejected.** Reading text as dictionaries to measure it would miss repeated lists of numbers. Writing smaller row groups would change every output.

**Cost.** A file that is rewritten is decoded twice. One trial batch may still be large, if thousands of repeated values of about a megabyte follow narrow rows. We did not test that.

**Test.** `test_a_file_is_rewritten_though_its_repeated_values_are_far_larger_in_memory`.
