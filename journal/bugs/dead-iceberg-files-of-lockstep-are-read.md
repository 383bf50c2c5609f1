# Dead Iceberg files that Lockstep wrote are read

A query of an Iceberg table's separate data directory succeeded with overwritten and uncommitted rows, if Lockstep had written the files.

**How it showed.** An independent review of commits to tables found it. A table of three rows gave six. With pyiceberg's files the directory was refused.

**Cause.** Each job's directory has a `_SUCCESS`, and so looked like a finished output.

**Fix.** A file that is found below `lockstep-HASH-N` is known as a table's, and refused like those of other writers. `verify` does the same.

**Test.** `test_a_directory_of_icebergs_files_is_no_table`.

**Cost.** Such a directory is refused even if all its files are live. Give the table.
