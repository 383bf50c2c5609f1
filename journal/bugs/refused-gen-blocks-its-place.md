# A refused `gen` left its marks

`gen --workers` that was refused left marks, which refused other commands in that place.

**Found by** an independent test of the fixes. It was a regression.

**Cause.** Its first plan writes [the marks](interrupted-gen-leaves-half-a-table.md), and nothing took them back.

**Fix.** A refused `gen` removes them if no file has been written. We also let a `gen` begin beside marks alone, [which was wrong](second-gen-succeeds-with-anothers-rows.md).

**Cost.** None.

**Test.** `TestARefusedGenLeavesNoMarkAndNeitherDoesAFinishedOne` in `internal/programs/workload`.
