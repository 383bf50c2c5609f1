# A retry doubled rows that were not compared

After another writer had overwritten a table with its own rows, a retried append doubled them if a column had a name such as `sample id` on Iceberg, or if all columns were nested.

**Found by** an independent review of [the search for a retry's rows](retried-append-doubles-its-rows.md#another-writers-overwrite), with nine sets of columns on Delta and Iceberg.

**How it showed.** The retry succeeded, and the table had 40 rows for 20.

**Cause.** The search went by the names in the job's own files. pyiceberg stores `sample_x20id`, so that column read as NULL, and no row matched. And lists and structs are not compared, so rows with nothing else counted as gone.

**Fix.** A file's columns are found by their ids, where it has them. Rows with no column to compare may still be there, so the call is refused, with a new `txn` as the way on.

**Cost.** A repeated call reads the footers of the later files twice. It is refused in doubt after any overwrite if its columns are all nested, as it already was if the others have the same values in all rows.

**Tests.** `test_rows_are_looked_for_under_the_names_that_another_writer_stores` and `test_rows_that_cannot_be_compared_are_not_taken_for_gone` in python/tests/test_defaults.py.
