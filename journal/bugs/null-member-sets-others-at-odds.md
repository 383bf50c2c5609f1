# A member that was all NULL in one file could refuse a table, or change what an empty file adds to it

**How it showed.** An independent review had a member that was all NULL and declared INT64, and then files with UINT32 and UINT64 there. The job was refused, unless the first file came last. And a file with no rows added its members to a struct although it disagreed on one that was NULL in every file. At 80a9933 it had added none, so `verify` expected other members than that version's output has.

**Cause.** [The type of a leaf with no values](null-member-changes-the-unit.md) widened the table's at once, so UINT32 had become INT64 before UINT64 was seen. And such a leaf still fitted any type when the files with no rows had their turn.

**Fix.** The guessed types are kept apart until all files' values have been united. Then they widen the leaf if they can, and it becomes a leaf like any other. `verify` has the same rule.

**Test.** `TestAMemberThatIsAllNullDoesNotSetTheOthersAtOdds` and `TestAFileWithNoRowsAddsNoMembersIfItDisagreesOnOneThatIsAllNull` in `test/endtoend`.

**Cost.** None known.
