# A table with no name was taken to be the root of the file system

**How it showed.** An independent review gave the join an empty list of files, and was refused for an unrelated file.

**Cause.** A table without files fell back on its URL, and an empty URL was opened as `/`.

**Fix.** The join and `verify` refuse a table that has neither a name nor a file.

**Test.** `TestATableNeedsANameOrAFile` in join and in internal/programs/verify.

**Cost.** None.
