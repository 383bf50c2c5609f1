# The type of a stored interval was OPAQUE

`typeof` of a column with Parquet's `INTERVAL` gave `OPAQUE`, where DuckDB gives `INTERVAL`.

**Found by** running DuckDB's own tests of SQL.

**Cause.** All stored types that can only be passed on are one kind, and `typeof` gave that kind's name.

**Fix.** `typeof` refuses them, as it does lists and structs. The same run showed that `to_timestamp` failed for the least timestamp, which it now gives.

**Cost.** None.

**Test.** `TestCornersOfFunctions` in `test/queries`.
