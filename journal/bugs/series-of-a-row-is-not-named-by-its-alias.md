# The series of a row was not named by its alias

`FROM t, generate_series(1, t.n) AS c` had no column `c`.

**Found by** an independent review of the SQL binder.

**Cause.** Only `unnest` took its alias for its column.

**Fix.** So does any series, as in DuckDB. Its own tests showed that for `range(4) a` too, and a few more names of columns that differed: those of `WITH` and `VALUES` in a subquery, of `.ifnull`, and of members such as `_2`.

**Cost.** `SELECT *` now calls that column `c`. The same SELECT can still call it `generate_series`.

**Test.** `TestAJoinAfterACommaHasItsOwnNames`, `TestColumnsWithoutAnAliasHaveDuckDBsNames` in `test/queries`.
