# A repeated `gen` took other files for its own

If other tables had been copied over an interrupted `gen`'s, its repeat reported a million rows, and the table had 2,000.

**Found by** an independent test of the fixes. It was a regression.

**Cause.** [A repeated `gen`](interrupted-gen-leaves-half-a-table.md) had been made to go on with unfinished tables. It took any file with one of its names for its own.

**Fix.** That was undone. A repeat now compares the bytes of each file that it finds with those that it makes, and refuses a place with any other name.

**Cost.** None.

**Test.** `TestARepeatedGenTakesNoOtherFileForItsOwn` in `internal/programs/workload`.
