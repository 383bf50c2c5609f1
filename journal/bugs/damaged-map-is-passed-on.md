# A map with more keys than values went through the join into an output that pyarrow could not read.

**How it showed.** An independent review flipped one bit in the levels of a file without checksums. The job succeeded, and `verify` agreed.

**Cause.** Each leaf's rows were counted, but no leaf was compared with another.

**Fix.** The reader checks each batch: neighbouring leaves must have the same levels as far as their common parent, and no list may go on from or with an empty slot. `verify` compares hashes of those levels.

**Test.** `TestLevelsThatDescribeNoRowsAreDamage` and `TestMembersThatDisagreeOnTheirListStopTheCheck`. The tests' random batches had such levels themselves, and are now valid.

**Cost.** One more pass over the levels of nested columns.
