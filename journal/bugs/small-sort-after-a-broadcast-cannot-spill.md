# A sort that was expected to be small could not spill

A sort above a join failed with "no room for the values of one group or one row" if both had far more rows than the planner expected.

An independent test of the engine under faults found it, with a filter whose rows the sample missed.

**Cause.** A few rows are sorted on one rank, by giving all the place 0. When the broadcast below overflowed, the sort's input was spooled with those places.
`divide` then no longer saw that the sort had no samples. It divided by place, and each time one part got every row.

**Fix.** `local` spools the rows before they get such places, so the sort can still go back to sampling. Nothing else was tried.

**Cost.** None. The spool has one field less.

**Test.** `TestASortOfMoreRowsThanExpectedSpillsAfterItsBroadcastHasOverflowed` in `internal/engine/flow`.
