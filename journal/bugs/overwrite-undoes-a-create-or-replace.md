# An overwrite undid a CREATE OR REPLACE

An overwrite of a Delta table from an object that was loaded before a `CREATE OR REPLACE` brought the old rows back and dropped the new ones.

**How it showed.** An independent test of the fixes replaced the table between its loading and the call. Release 08eb69c1 has the bug too.

**Cause.** A table was known by its id alone, which the replacement changes, so the input passed for another table.

**Fix.** A directory has one Delta log. A table with another id in the target's directory is therefore an earlier version of the target, and the call fails.

**Cost.** None.

**Test.** `test_a_table_that_was_created_anew_has_changed`.
