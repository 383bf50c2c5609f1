# A repeated `gen` failed the one that still ran

A second, equal `gen` discarded the uploads of the first.

**Found by** an independent test of the fixes. It was a regression.

**Cause.** [A repeated `gen`](interrupted-gen-leaves-half-a-table.md) had been made to go on with unfinished tables. It could not tell a running one from an interrupted one.

**Fix.** That was undone. Now a `gen` whose upload has gone makes that file once more.

**Cost.** None.

**Test.** `TestAFileWhoseUploadIsDiscardedIsMadeAgain` in `internal/programs/workload`.
