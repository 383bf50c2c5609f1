# A column that was all NULL in one file gave the table a type that could not hold the others' values.

**How it showed.** An independent review had 9999-12-31 in microseconds, and NULLs in nanoseconds. The job called the valid file unreadable.

**Cause.** The types of such columns still widened the table's, against what docs/tables.md says.

**Fix.** A flat column that has values in some file takes its type from those files alone, in the join and in `verify`.

**Test.** `TestAColumnThatIsAllNullInAFileTakesTheOthersType`.

**Cost.** Such a column can be narrower than it was, and `verify` calls an older output with the wider type wrong.

**Review.** A file with no rows still did the same to a timestamp in a struct or a list. It may add members, but those that have values in another file keep their types, at the same cost: `TestAFileWithNoRowsAddsMembersButChangesNoType`.
