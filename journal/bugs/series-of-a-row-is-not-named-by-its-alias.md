# The series of a row was not named by its alias

`FROM t, generate_series(1, t.n) AS c` had no column `c`.

**Found by** an independent review of the SQL binder.

**Cause.** Only `unnest` took its alias for its column.

**Fix.** So does a series that reads the row, as in DuckDB.

**Cost.** `SELECT *` now calls that column `c`. It can still be written `generate_series`.

**Test.** `TestAJoinAfterACommaHasItsOwnNames` in `test/queries`.
