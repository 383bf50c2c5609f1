# A file with no rows, and another type inside a list, map or struct, turned the other files' values into NULLs.

**How it showed.** An independent review had a list of integers in one file, and a list of strings in a file with no rows. At first the job succeeded with only NULLs there. After [another fix](all-null-file-changes-the-type.md) its coordinator crashed.

**Cause.** Only the root may keep children whose types conflict, and the root is known by its empty path. The columns of files without values were united with that path too. So was a column with no name, whose members became NULL, with status 0, if their types differed between files.

**Fix.** No column has an empty path. An empty file's column that does not fit is ignored, and a nameless one that conflicts is refused like any other.

**Test.** `TestAFileWithNoRowsMayHaveOtherTypesInsideAColumn` and `TestMembersThatDifferAreAConflictOfAColumnWithNoNameToo`.

**Cost.** None.
