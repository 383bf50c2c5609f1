# One new row hid that all old rows had lost their partition

An overwrite from a dataset of a Delta table's files, joined with new rows, made the old rows' partition column NULL.

**Found by** an independent test of the fixes. Release 08eb69c1 has the bug too.

**Cause.** [The first fix](overwrite-from-live-files-blanks-the-partition.md) looked only at the result, and asked that the column be NULL in all of it.

**Fix.** The commit now looks at what was read. It fails if the result has any NULL in an identity partition, and a live file came without that column in its footer, its line or its path.

**Cost.** A read of each footer, if the input names the table's files.

**Test.** `test_new_rows_do_not_hide_that_the_old_have_lost_their_partition`.
