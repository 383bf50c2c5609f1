# A nested column that was all NULL in one file could make another file's timestamps unreadable

**How it showed.** An independent review had 9999-12-31 in microseconds in one file's struct, and a file whose structs were all NULL and declared nanoseconds. The job was refused, as it was at b816a44.

**Cause.** A column was known to be all NULL only if it was flat, or its file had no rows. So the table took the finer unit, which cannot hold that date. A member that was NULL in every row, and whose type a writer had guessed, refused the job in the same way.

**Fix.** A leaf of a nested column that has no values in a file takes the type of the others' values, if its own conflicts with that or is a finer timestamp. It has no values if its footer counts only NULLs and has no bounds. The lists and structs around it are read as before. `verify` has the same rule.

**Test.** `TestAMemberThatIsAllNullInAFileTakesTheOthersType` in `test/endtoend`. A file whose footer does not count a leaf's NULLs is still taken to have values there.

**Cost.** Where such a table was joined before, because its timestamps fitted the finer unit, the output now has the coarser one.

**Review.** The member's Arrow type still counted, so a zone or a duration in one file and not in the other refused the job. It now counts only if no file has values there: `TestAMemberThatIsAllNullInAFileTakesTheOthersArrowType`. The fix had also made [`verify` call earlier outputs wrong](verify-calls-a-wider-type-wrong.md), and [lost values to false statistics](false-count-of-nulls-loses-values.md).

**Tries that failed.** Ignoring such a leaf's type altogether, as a flat column's is. That narrowed integers too, and `verify` called earlier outputs wrong.
