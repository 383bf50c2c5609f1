# The path of an imported file dropped a commit

An overwrite from a file that had left the table dropped another writer's rows, if the file was given by a path, a directory or a glob.

**How it showed.** An independent test of the fixes added a file to an Iceberg table, overwrote the table, and then overwrote it again from the file's path. Release 08eb69c1 has the bug too.

**Cause.** Only lists were searched for such files, on purpose: a path was taken for a source from which the table is made anew. A test asserted that, and now asserts the failure.

**Fix.** Any input that names such a file fails the call, if the commit would remove a file that no input has and that Lockstep did not write.

**What was weighed.** To fail always, as for a list, would stop a table from being made twice from its own imported source.

**Second fix.** The rows of another Lockstep job were still dropped, since they looked like those of the same job's last run. A commit that has read such a path now records its origin. If the file had left the table, it was made from the source, and the source may replace it. If the file was live, the job may have changed the table's rows, so only a job on the very same paths may. No other commit may go.

We first demanded the same paths in both cases. That would fail a table that is made from its source and another input each night, as our own test showed.

**Cost.** Every overwrite from a path reads all of an Iceberg target's data manifests once, or version 0 of a Delta target. To go back to the file on purpose, empty the table first. That is also needed once if the last commit has no such record, as those of 08eb69c1.

**Test.** `test_a_table_is_remade_from_its_imported_source_until_another_writer_commits` and `test_the_path_of_an_imported_file_replaces_no_rows_of_another_job`.

**Later.** These checks gave way to [one rule](../overwrite-from-the-table-itself.md): a table's files are refused before the job. A file that has left the table, and lies outside it, is an input like any other.
