# The sample of a long computed key killed workers

A join on a computed key that is far longer than its column ran out of memory in its sampling round.

**Found by.** An independent test of the sampling of computed keys. Keys of 40 KB, made of 5 bytes, killed three workers of 128 MiB. 08eb69c1 does not sample them, and is exact.

**Cause.** A batch is sized by its stored columns, and the sample computed the keys of all its drawn rows at once.

**Fix.** It halves the rows until a key's column takes about 1 MiB, and counts them lot by lot. The expressions also get the limit for one row that they have in the join.

**Cost.** Up to 2 MiB are computed in vain at each halving.

**Test.** `TestLongComputedKeysAreHeldAFewAtATime` in `internal/engine/sample`.
