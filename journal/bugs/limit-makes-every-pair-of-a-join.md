# `LIMIT` does not stop a join from making all of its pairs

A query with `LIMIT 10` did not end, because its join still made every pair.

**Found by.** An independent review of the promises.

**How it showed.** Two tables of a million rows were joined on a column with one value. DuckDB answers in 0.4 s.

**Cause.** `firstRows` goes on taking batches once it has its rows, and nothing tells the join to stop.

**Fix.** Once a reading has its rows, it sets `Want.Enough`, and the joins before it make and test no more pairs. A `LIMIT` without an order now always drops rows where they are made, whatever the estimate.

**Rejected.** Ending the reading would be quicker still. But the engine checks that every row was read and every key was heard, and those checks should hold for every query.

**Cost.** None. The tables are still read to their end.

**Later.** A join whose rows went through the store, or to a second join that is not broadcast, still made all of its pairs. Nobody knows how many of those the limit will need.
So the query is now [tried](../choices-that-wait.md) on 65,536 of them, then on 16 times as many, and so on until the limit has its rows or all pairs are used.
That is done only where fewer pairs can give no new row: not below groups, and not on the side whose absence an outer or anti join reports.
Moving the limit down through left joins would have been shorter, but does nothing for an inner join.

It applies to a join that is expected to give 16 times the rows that it reads. If the limit is never reached, each try has read the tables once more.

**Tests.** `TestALimitStopsAJoinFromMakingMorePairs` and `TestALimitCutsShortAJoinWhosePairsGoOnToAnother`.
