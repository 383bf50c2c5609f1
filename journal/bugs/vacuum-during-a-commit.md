# A vacuum during a commit leaves the table unreadable

If a vacuum removed a job's file between the reading of its footer and the commit, the call succeeded and the table could not be read.

**How it showed.** An independent review of commits to tables found it. It takes a retention shorter than the job.

**Cause.** Nothing looked at the files again, and neither format can make a commit depend on a file.

**Fix.** The files are listed before each try, and a loss there commits nothing, so the same call writes them again. They are listed again after the commit. A loss then raises, and rolls the table back unless another writer has committed too. A later call with the txn is refused in both cases.

A vacuum that chose its files before the commit can still remove them after the last look, as it can those of any writer. So the retention must still exceed the job.

**What did not do.** Refusing a table with a short retention would not help, since a vacuum can be given its own. In the first version the handler for lost answers caught the new error, found the txn recorded, and returned a success. The third test showed that.

**Test.** `test_a_file_that_is_vacuumed_before_the_commit_is_written_again`, `test_a_commit_whose_file_was_vacuumed_meanwhile_is_undone` and `test_undoing_a_commit_never_takes_another_writers_with_it`.

**Cost.** Two listings of the job's directory.
