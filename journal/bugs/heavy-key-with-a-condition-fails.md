# A heavy key failed a shuffle that had a condition

An inner join by shuffle with a condition and a heavy build key did all its work and then failed its own count, in every run.

**Who found it.** An independent review of the engine.

**How it showed.** "N rows were found to have a partner or none, but TABLE has M", with no fault. Without the condition, or without the heavy key, the join was exact.

**Cause.** A heavy key's probe rows are copied to each line of its grid, and only one copy may count. Rows that are paired without a condition were counted so. Those with a condition take another way through package `pair`, which had its own test for a copy and its own count, and that counted every copy.

**Fix.** Both ways ask `Local.hasCopy`, and both count through `decider`, which leaves copies out. The rows that were written had always been right.

**Cost.** A shuffle with a condition asks for each row whether it is a copy, as one without does. It was not measured.

**Test.** `TestOnlyOneOfTheBucketsThatGetACopyOfARowCountsIt`.
