# Two Iceberg tables share a txn's files

Two Iceberg tables in one directory got the same files for the same txn, so dropping one destroyed the other's rows.

**How it showed.** An independent review of commits to tables found it. A table was renamed, and a new one was made under its name. The same call found the first one's finished job, and committed its files again. Purging the old table left the new one unreadable.

**Cause.** The job's directory was named by the txn alone.

**Fix.** The name also has the table's id. The directory of release 08eb69c1 is still searched for the files of a committed txn, but no job is resumed there.

**Test.** `test_tables_in_one_directory_share_no_files` and `test_a_txn_of_the_last_release_is_committed_and_has_its_files`. We also wrote a Delta and an Iceberg table with a build of 08eb69c1. The new code found their txns committed, read them after a dead file was removed, and replaced their partitions.

**Cost.** A job that 08eb69c1 finished and did not commit is run again.
