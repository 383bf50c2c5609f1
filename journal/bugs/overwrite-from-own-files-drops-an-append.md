# An overwrite from a table's own files drops another writer's append

A job that read a list of a table's files and then overwrote the table removed the rows that another writer had committed meanwhile.

**How it showed.** An independent review of commits to tables found it. A join read `table.file_uris()` with `mode="overwrite"`, and a row was appended while it ran. The call succeeded and the row was gone. With the table itself as the input, it failed as it should.

**Cause.** The table's version was checked only if an input was that table.

**Fix.** `_reading.py` is told what the command gets for each input, so lists, iterators, datasets, `@FILE`s, links and other tables that share the files all count. If any names a live file, the table must not change during the job.

A list can also be stale before the call, as it is when the failed call is repeated. It names no version, so it is taken to be as old as its newest file. The table's history is read backwards. The call fails if it would remove an unread file that came later than that, or if a listed file has left the table. That rule [still lost rows, and was replaced](stale-list-still-drops-another-writers-rows.md).

**What did not do.** Checking only for changes during the job would pass the first call's test, and lose the row at the retry. The first version missed a directory of links. It also took the files of a table in memory, which lie in the job's location, for dead files, and read the whole history for them.

**Test.** `test_a_table_is_not_overwritten_from_a_stale_list_of_its_files` and `test_a_list_that_was_stale_before_the_call_replaces_nothing`.

**Cost.** A list that leaves out the newest files on purpose looks stale, and fails too. Give the table and a filter. Earlier versions are loaded only if the commit would remove unread files, or the list names dead ones. Rows that the caller has read into memory cannot be traced to a table.
