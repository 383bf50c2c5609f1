# Declared files with no readable column panicked the coordinator

The coordinator panicked if every column of a declared input had conflicting types or could not be described, even for a program that opens the files itself.

**Found by** an independent review of users' programs, with one column `id` that is an integer in one file and text in another.

**Cause.** The description of a table leaves such columns out. `Schema.Types` took the root of a schema with no fields for a leaf.

**Fix.** Such a schema has no types. The job runs, and `r.read` of the column is refused with the conflict.

**Cost.** None.

**Test.** `test_a_declared_table_may_have_no_column_that_can_be_read`.
