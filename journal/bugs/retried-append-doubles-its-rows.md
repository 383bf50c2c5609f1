# A retried append doubled its rows

A script with no `txn` was killed as its commit landed, and its scheduler's retry appended every row again.

**Found by** an independent review of unsafe defaults. The manual stated it.

**Cause.** Each call drew a random name, so nothing tied a retry to its first try.

| Option | Outcome |
|---|---|
| Demand a `txn`, or an explicit `None` | Safe, but it breaks every program that appends |
| Name the job's location after the call's arguments, as for a `txn` | The arguments do not say whether `tonight/` has other files, and a vacuum may remove the location that would |
| Know the result by a hash of its rows | Two nights may rightly give equal rows |
| Ask a dry run for the job's identity, and refuse before the job | It reads pipes and streams twice, and the inputs may change in between |
| Record the finished job's digest in the commit | Chosen |

**Fix.** The report has a `digest` of the program, its arguments and its inputs' versions, without the release, the workers and the location. With the mode and the `run_id` it is recorded in the commit, and an append that finds it is refused.

Our first design refused whenever the record was there. That breaks "delete the night, then append it", the commonest way to make such a script repeatable. So the refusal holds only while the rows may still be there:
one of that commit's files is live, or the history since has an operation that is not known to leave rows in their files, or has expired. An overwrite of the whole table ends the doubt.

An independent test of that broke it both ways. Any rewriting commit counted, so "delete the night, then append it" was refused after a compaction, with a message that said that the work was done. And our own overwrite from the table itself counted as removing the rows, so a retry doubled them.
Now only a commit that removed one of those very files counts, empty partitions end the doubt, and a job that read the table says so in its commit. In doubt, the message says to look for the rows.

**What is left.** Another writer's overwrite counts as removing the rows, even if it wrote them again: pyiceberg's is a delete and an append, like any other two. A script that writes its own local input again makes another job, as does one that reads the table that it appends to. Those need a `txn`, and the manual says so.

**Cost.** The refusal comes after the job has run, and leaves its files to the vacuum. Iceberg keeps 1,000 records, about 100 KB.

**Tests.** python/tests/test_defaults.py. `test_without_a_txn_each_call_commits` demanded the doubling, and is gone.

**Still open,** and expected to fail: `test_a_retry_that_writes_its_input_again_doubles_no_rows` and `test_a_retry_doubles_no_rows_that_another_writer_has_written_again`.

**A second test of the fix** corrected the night's name between the append and its retry. The job's own partitions were then empty, which had ended the doubt. Now that holds only if no later commit may have changed values: in Delta any that copies rows but `DELETE` and `OPTIMIZE`, and in Iceberg our own rewrites. Another writer's update of an Iceberg table looks like its compaction, so that is left. `test_a_retry_is_known_after_its_rows_have_moved_to_another_partition`.
