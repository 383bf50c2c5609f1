# Rounded peers shared a frame by luck

`ORDER BY x RANGE BETWEEN 1e0 PRECEDING AND 1 FOLLOWING` counted a row too many on integers beyond 2^53, but only in some runs.

**Found by** `TestARangeWithAnOffsetThatIsAFloatGoesByFloats`, which failed once in CI.

**Cause.** [The float offset has the window go by doubles](range-with-a-float-offset-has-other-peers.md), while the other offset is added to the integer, as in DuckDB. So peers can have different limits.
The search for a frame's end never goes back, and peers came in any order. One with a lower limit got the end of the one before it.

**Fix.** Such peers are ordered by their limits. `Window.Ties` now gives the order among peers, for the segments and within them.

**Rejected.** Adding both offsets to the rounded value gives all peers one frame, but not DuckDB's. Refusing mixed offsets would stop queries on small integers, which were exact.

**Test.** `TestRoundedPeersHaveTheirOwnFramesInWhateverOrderTheyCome` in `test/queries`. Its rows come in a fixed wrong order, so it fails each time without the fix.
