# A glob beside a table fails its commit

A job that read `lake/*/monday.parquet` failed with "has changed since the job read it" when another writer committed to `lake/all`, of which it had read nothing.

**How it showed.** An independent test of the fixes to commits found it with a parallel backfill. Release 08eb69c1 commits there.

**Cause.** [The check for a table's own files](overwrite-from-own-files-drops-an-append.md) took a glob to match all that begins as it does.

**Fix.** `_named.py` matches a glob as the command does. `fnmatch` and `glob` would not do, since they have no braces. A loose match is no longer the safe side either, since an input that seems to name all of a table's files may replace them.

**Test.** `test_a_glob_beside_a_table_does_not_read_it` and `test_a_glob_names_what_it_does_for_the_command`.

**Cost.** The meaning of a glob is now written in Python as well as in Go.
