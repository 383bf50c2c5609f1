# An overwrite from memory dropped a commit

A caller read a table into memory and overwrote it from those rows, and another writer's commit in between was lost with no error.

**Found by** an independent review of the stated limits. A test demanded that the later commit win.

**Cause.** Only an input that is the table itself named a version. The target was refreshed before the commit, so its library saw no conflict either.

**Fix.** The object given as `out` says what its caller has seen. The files that a commit would replace, with their deleted rows, must be those of that version. That is checked before the job, and on the version that the commit builds on.

**Not chosen.** Comparing versions is simpler. But nights that replace different partitions at once are right and common, and a vacuum or a new property makes a version too. A compaction of the replaced files does fail the call: we cannot tell it from a change without reading the rows.
An option to overwrite regardless is not needed, since loading the table again does that.

**A try that failed.** Each commit brings the caller's object up to date, and the next call took that version for what the caller had seen. An independent test lost a commit so. Leaving the object stale would hide the caller's own rows from it.
So the object now carries the spans of versions that we moved it past, if they had others' commits, until it is moved again by someone else: `test_the_callers_own_commit_hides_no_other_writers`.

**Cost.** If the table has moved, its earlier version is loaded once more. A table with a steady writer can no longer be overwritten without pausing that.

**Tests.** `test_rows_from_memory_replace_no_commit_that_came_after_the_loading`, `test_nor_do_they_undo_a_delete_that_left_the_files` and `test_other_partitions_may_change_while_one_is_replaced`. `test_another_writer_comes_first` now demands that the other writer's row stays.

**A second test of the fix** set a property on the caller's object, or compacted it. That moved its version, which we took for a loading. The object now keeps for life the commits that it has passed unseen. `test_the_callers_housekeeping_hides_no_other_writers_commit`.
