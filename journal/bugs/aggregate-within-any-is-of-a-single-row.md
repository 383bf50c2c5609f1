# An aggregate within ANY was of a single row

`SELECT 'x' = ANY(array_agg(tag)) FROM t` gave a row for each row of the table, and `(SELECT sum(t.n) FROM unnest([1]))` did too.

**Found by** an independent review of the SQL binder, and the second by a review of the design.

**Cause.** `ANY(list)` is a subquery over the list, and every aggregate was bound in the query where it stood.

**Fix.** An aggregate that reads outer columns and none of its own is resolved again by the query around, and borrowed like a column. What it had borrowed is given back first, or those columns would have to be groups.

**What did not work.** Resolving the whole list of `ANY` outside was rejected. It leaves the second query wrong, and DuckDB keeps the count of `2 = ANY([count(*)])` inside. The first fix also moved an aggregate for the outer columns of a further subquery in it, which DuckDB does not. A test of the fix found that.

**Cost.** None.

**Test.** `TestAnAggregateBelongsToTheQueryWhoseColumnsItReads` in `test/queries`.
