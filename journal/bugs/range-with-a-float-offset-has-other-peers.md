# A RANGE with a float offset had other peers

`ORDER BY x RANGE 1e0 PRECEDING` gave other frames than DuckDB on integers beyond 2^53.

**Found by** an independent review of the functions of SQL.

**Cause.** Only the frame's bounds were compared as doubles. DuckDB orders the window by doubles, so integers that round alike are peers.

**Fix.** The window is ordered by the type of the sum of its value and a float offset.

**Cost.** Such a window no longer shares its sort with one that has no float offset.

**Test.** `TestARangeWithAnOffsetThatIsAFloatGoesByFloats` in `test/queries`.
