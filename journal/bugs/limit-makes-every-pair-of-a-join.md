# `LIMIT` does not stop a join from making all of its pairs

A query with `LIMIT 10` did not end, because its join still made every pair.

**Found by.** An independent review of the promises.

**How it showed.** Two tables of a million rows were joined on a column with one value. DuckDB answers in 0.4 s.

**Cause.** `firstRows` goes on taking batches once it has its rows, and nothing tells the join to stop.

**Fix.** Once a reading has its rows, it sets `Want.Enough`, and the joins before it make and test no more pairs. A `LIMIT` without an order now always drops rows where they are made, whatever the estimate.

**Rejected.** Ending the reading would be quicker still. But the engine checks that every row was read and every key was heard, and those checks should hold for every query.

**Cost.** None. The tables are still read to their end.

**Open.** A join whose rows go through the store, or to a second join that is not broadcast, still makes all of its pairs. Nobody knows how many of those the limit will need, so the steps would have to take turns. That was not tried.
[A script](../../test/known/testdata/slow/limit-does-not-stop-a-join-before-a-large-one.py) shows it.

**Test.** `TestALimitStopsAJoinFromMakingMorePairs`.
