# Daily snapshots with the same keys were refused for an estimate 60 times too high

**How it showed.** An independent review joined two tables of eight such files, for 128 million rows.

**Cause.** Every window of the sample fell at the start of a file, so each key seemed common throughout its table.

**Fix.** [Only pairs that were seen refuse a job](hot-key-first-is-refused.md).

**Test.** `TestOnlyPairsThatWereSeenRefuseAJob` in join.

**Cost.** That of the larger sample.
