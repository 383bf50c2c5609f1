# A subquery in the ON of two unnests panicked

A subquery over a row's lists ended in "index out of range [-1]" if its `ON` had an `IN` of a table.

**Found by** an independent review of the SQL binder.

**Cause.** A borrowed column has the owner -1, which was taken for a side of the join.

**Fix.** Borrowed columns have no say in the side. The query is then refused, as it is with the `IN` in its WHERE.

**Cost.** None.

**Test.** `TestWhatAListCannotAnswerIsRefused` in `test/queries`.
