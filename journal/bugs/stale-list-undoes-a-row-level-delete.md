# A list of files undid a row-level delete

An overwrite from a list of a table's files brought back rows that a delete file or a deletion vector had removed.

**Found by.** An independent test of the fixes to commits. Release 08eb69c1 has the bug too.

**How it showed.** A commit's `files()` were kept, another writer deleted a row by position, and the table was overwritten from that list. The row was back for good. A repeat of the `txn` also gave it in `dataset()`.

**Cause.** Both checks went by the names of live files, which such a delete leaves alone.

**Fix.** A target tells which rows of given files are deleted. An input that has such a file must leave those rows out, as a list with `#deleted=` does, or the commit fails. `files()` and `dataset()` raise if there are any.

**What was weighed.** An Iceberg scan would have named each file's deletes, but it fails on an equality delete anywhere in the table, and a delete file without bounds seems to apply to its whole partition. Either would have made `files()` raise for sound commits. So position deletes are read. An equality delete counts for every older file of its partition, without a look at its values.

**Cost.** Delete files are read once more, only for a table that has them. deltalake gives all of a table's vectors or none.

**Tests.** `test_a_list_does_not_undo_a_delete_that_left_its_files`, `test_an_equality_delete_counts_only_for_older_files`.

**Later.** These checks gave way to [one rule](../overwrite-from-the-table-itself.md): a table's files are refused before the job. `files()` and `dataset()` keep their check.
