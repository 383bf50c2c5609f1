# `LIMIT` does not stop a join from making all of its pairs

A query with `LIMIT 10` did not end, because its join still made every pair.

**Found by.** An independent review of the promises.

**How it showed.** Two tables of a million rows were joined on a column with one value. DuckDB answers in 0.4 s.

**Cause.** `firstRows` goes on taking batches once it has its rows, and nothing tells the join to stop.

**Open.** No fix has been tried yet.

**Test.** [Its script](../../test/known/testdata/slow/limit-makes-every-pair-of-a-join.py) is expected to fail. `make known` runs it.
