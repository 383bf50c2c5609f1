# The path of an imported file dropped a commit

An overwrite from a file that had left the table dropped another writer's rows, if the file was given by a path, a directory or a glob.

**How it showed.** An independent test of the fixes added a file to an Iceberg table, overwrote the table, and then overwrote it again from the file's path. Release 08eb69c1 has the bug too.

**Cause.** Only lists were searched for such files, on purpose: a path was taken for a source from which the table is made anew. A test asserted that, and now asserts the failure.

**Fix.** Any input that names such a file fails the call, if the commit would remove a file that no input has and that Lockstep did not write.

**What was weighed.** To fail always, as for a list, would stop a table from being made twice from its own imported source.

**Open.** So the rows of another Lockstep job are still dropped: they look like those of the same job's last run. `test_gap_for_the_path_of_an_imported_file_that_a_job_has_replaced` shows it.

**Cost.** Every overwrite from a path reads all of an Iceberg target's data manifests once, or version 0 of a Delta target. To go back to the file on purpose, empty the table first.

**Test.** `test_a_table_is_remade_from_its_imported_source_until_another_writer_commits`.
