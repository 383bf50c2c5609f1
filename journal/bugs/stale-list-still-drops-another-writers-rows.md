# A stale list still drops another writer's rows

An overwrite from an old list of a table's files still removed a later commit's rows whenever the table's history did not show the list's age.

**How it showed.** An independent test of the fixes to commits found four ways on Iceberg: the old snapshots had expired, the table had been rolled back to before the listed file, the listed file had come by `add_files` and been replaced, or the table itself was an input too. Our new tests showed two more: a fresh list beside the stale one, and a Delta table that was emptied and restored.

**Cause.** [The first fix](overwrite-from-own-files-drops-an-append.md) searched the history for proof that the list was stale, and committed if it found none.

**Fix.** The list's age is no longer guessed. Each input that names files which the commit removes must name all of them. If the inputs name only other files of the table, the commit may remove none. And no input may name a dead file: a Parquet file in the table's directory that is not live, or, in a list, one that the table once took in from elsewhere. Another table's files are not taken for dead ones, since two tables may share a directory.

**What was weighed.** The search could have failed wherever the history ends too early. A job would then pass its trial on a new table and fail once snapshots expire, and the Delta table that was emptied and restored has a whole history that still misleads the search.

**Open.** A list that has only dead files from outside the table's directory looks like any other input once Iceberg has expired all snapshots that had them, or in Delta unless version 0 is there and has them. No fix is possible: the table and the call are then just those of an ordinary overwrite from a list of outside files. `test_gap_for_a_list_of_imported_files_that_the_table_has_forgotten` shows it.

**Pipes.** A list in a pipe cannot be read twice, so it was guarded only against changes during the job. The package now reads it, and gives the command a copy: `test_a_list_in_a_pipe_is_judged_as_any_other`.

**Test.** `test_a_list_is_stale_whatever_the_history_shows`, `test_a_list_is_stale_beside_an_input_that_is_not` and `test_a_list_of_imported_files_is_stale_once_they_are_replaced`. They replace a test that let a list leave out older files, which the new rule forbids.

**Cost.** An overwrite from a list that leaves out files on purpose fails, and only after its job has run. Give the table and a filter. A list of outside files has all of an Iceberg target's data manifests read once.

**Later.** These checks gave way to [one rule](../overwrite-from-the-table-itself.md): a table's files are refused before the job. That rule knew only live files and the table's directory, so an old list of imported files dropped later commits again, even while the history showed them.

**Third fix.** The rule now takes in the files that the history shows: in Iceberg those of any snapshot, also one that was rolled back, and in Delta those of version 0, which a shallow clone begins with. They are allowed only if the table is empty, which is the way on that the refusal names.
Such a commit is noted, and the history is not searched beyond it, so a table can be made from that source every night. We did not take an empty snapshot for that sign: pyiceberg's own overwrite makes one on its way.
The same call is refused or not by whether the history has expired, for which we had dropped this check. But a refusal while we can know is better than a loss in both cases.

It costs an overwrite from paths the manifests of the oldest snapshot, and those that other writers have added. Our own commits import nothing, so theirs are not read. In Delta it loads version 0.
`test_an_old_list_of_imported_files_replaces_no_later_commit` and the three that follow it hold this. What the table has forgotten stays open, as above: `test_a_list_of_imported_files_that_the_table_has_forgotten_replaces_no_later_commit`.
