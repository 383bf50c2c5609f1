# A recursive unnest beside another paired other rows

`unnest(lists, recursive := true), unnest(labels)` gave each element the wrong label, and another number of rows.

**Found by** an independent review of the SQL binder.

**Cause.** It was bound as the unnest of the flattened list. DuckDB pairs the lists level by level.

**Fix.** It is refused beside another unnest, with the advice to unnest in two steps.

**Cost.** None.

**Test.** `TestWhatAListCannotAnswerIsRefused` in `test/queries`.
