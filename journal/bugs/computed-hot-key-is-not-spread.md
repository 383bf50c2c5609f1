# A shuffle cannot spread the heavy values of a computed key

One worker got all rows of a heavy key if that key was an expression.

**Found by.** It was a limit of [the design](../computed-keys.md).

**How it showed.** Nine rows in ten had one key. Joined on `abs(k)`, one of eight workers wrote 91% of the output.

**Cause.** Samples read only stored keys, and no structs or lists.

**Fix.** The sampling round computes the key for the rows that it draws, after the table's filter. If that fails it leaves those rows out, and the join reports the error.

Our first version made workers panic on a key that reads no column. Seeds 21 and 55 of the drawn queries with too little memory showed that.

**Cost.** Such a shuffle has a sampling round, as others do. The coordinator's first sample still sees only stored keys, so a lookup of one round is not sampled for them.
Nor is a query's join whose input has a `WHERE` or another join. That costs only time.

**Test.** `TestTheHeavyValuesOfComputedKeysAreSpread` and `TestAKeyThatReadsNoColumnStillHasRows`.
