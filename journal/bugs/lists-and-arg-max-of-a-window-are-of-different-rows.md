# The lists and arg_max of a window were of different rows

`arg_max(a, t) OVER w, arg_max(b, t) OVER w` with a tie, and `list(a) OVER w, list(b) OVER w`, gave pairs that no row has.

**Found by** an independent review of the SQL binder.

**Cause.** Only a grouping gave its calls common keys for their ties.

**Fix.** The calls of each window go through the same function, `aligned`. Before that, their ties go by the window's own order, as DuckDB's tests showed that they should.

**Cost.** As in a grouping, n such calls keep n keys each.

**Test.** `TestTheAggregatesOfAWindowPickTheSameRows`, `TestTheTiesOfAnAggregateGoByItsWindowsOrder` in `test/queries`.
