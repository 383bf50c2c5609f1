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

**Fix.** The job's log gives a digest of the program, its arguments and its inputs' versions, without the release, the workers and the location. With the mode and the `run_id` it is recorded in the commit, and an append that finds it is refused.

Our first design refused whenever the record was there. That breaks "delete the night, then append it", the commonest way to make such a script repeatable. So the refusal holds only while the rows may still be there:
one of that commit's files is live, or the history since has an operation that is not known to leave rows in their files, or has expired. An overwrite of the whole table ends the doubt.

An independent test of that broke it both ways. Any rewriting commit counted, so "delete the night, then append it" was refused after a compaction, with a message that said that the work was done. And our own overwrite from the table itself counted as removing the rows, so a retry doubled them.
Now only a commit that removed one of those very files counts, empty partitions end the doubt, and a job that read the table says so in its commit. In doubt, the message says to look for the rows.

**Cost.** The refusal comes after the job has run, and leaves its files to the vacuum. Iceberg keeps 1,000 records, about 100 KB.

**Tests.** python/tests/test_defaults.py. `test_without_a_txn_each_call_commits` demanded the doubling, and is gone.

**A second test of the fix** corrected the night's name between the append and its retry. The job's own partitions were then empty, which had ended the doubt. Now that holds only if no later commit may have changed values: in Delta any that copies rows but `DELETE` and `OPTIMIZE`, and in Iceberg our own rewrites. Another writer's update of an Iceberg table looks like its compaction, so that is left. `test_a_retry_is_known_after_its_rows_have_moved_to_another_partition`.

## A script that writes its input again

A local file's version has its inode and its times, so a script that exports and then appends made another job on each try. An ETag and a table in memory already went by the bytes. Now a local file does too, for this record alone.

| Option | Outcome |
|---|---|
| Hash all of each input | A job that filters a terabyte would read all of it, in one process |
| Go by the footer | Text has none, and two small files of numbers can have the same |
| Hash 16 MiB, shared between both ends of each file | Chosen. It took 1 ms for a small file, 25 ms for one of 80 MB and 50 ms for 1,000 files, in calls of 0.25 to 0.6 s |

A large file that changes only in its middle, and keeps its size, is then refused as a retry, with `txn` as the way on. A script that can meet that can also meet a night with no change, and needs a `txn` for it anyway.
The bytes are read after the job, so they count only if the file is still the one in the log. The digest moved from the report to the Python package, its one user, so that no other job pays.

A review then tried two ordinary scripts, and both still doubled their rows: one exported into a `TemporaryDirectory`, and the other to `.csv.gz`, which notes the time.
A name that `tempfile` or `mktemp` drew says as little as the place of a table in memory, so such names are now numbered as they come in the arguments. To drop them would take two tables that had changed places for a retry. Only an input's names count, or the gene `tmprss2_erg` in a query would.
gzip's four bytes are not hashed. `test_a_retry_is_known_though_gzip_notes_another_time`, `test_a_retry_is_known_though_its_inputs_get_other_temporary_names`.
A review of that found several temporary files in one folder numbered by their random order. They now get no number, and are sorted by their bytes: `test_a_retry_is_known_though_temporary_files_in_its_folder_sort_another_way`.

## Another writer's overwrite

A writer that reads the table and overwrites it logs the same as one that brings other rows, so no rule on the history can be right for both. The rows can say it. Once the history has called them gone, five of the job's rows are looked for in the files that have come since, in the job's partitions.

To refuse whenever they are found would stop a script that resets the table to some rows and appends the same ones. So they must be there more often than before the first call. Most of them must, so that one common row proves nothing.
Only a repeated call pays: 33 to 59 ms with 20 later files of 500,000 rows, which their statistics ruled out.

The tests are `test_a_retry_is_known_though_it_writes_its_input_again` and the five after it.

## Still open

A script that reads the table that it appends to: `test_a_retry_that_reads_the_table_doubles_no_rows` is expected to fail. No fix is possible there. A loop that appends `SELECT max(k) + 1 FROM t` twice makes the same calls on the same tables as one such call and its retry.
An input with another new name or other bytes, or a gzip file on S3 with another time stamp, is another night's for all that we can see. So are rows whose values another writer has changed as it overwrote the table.
