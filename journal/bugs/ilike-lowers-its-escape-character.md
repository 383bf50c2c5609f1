# ILIKE lowered its escape character

`s ILIKE '5E%' ESCAPE 'E'` ignored the escape.

**Found by** an independent review of the functions of SQL.

**Cause.** The pattern was lowered, and the escape was not.

**Fix.** The escape is lowered too.

**What did not work.** Finding the escapes before lowering was the first plan. But DuckDB takes `e` for the escape `E` as well.

**Cost.** None.

**Test.** `TestCornersOfFunctions` in `test/queries`.
