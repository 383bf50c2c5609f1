# A quantile of decimals was a cent off

`quantile_cont(price, 0.95)` was 26.45 for an exact 26.46, and quantiles of far or infinite times differed too.

**Found by** an independent review of the functions of SQL.

**Cause.** All types were interpolated as doubles are. DuckDB adds a part of the distance to the lower value for decimals and times.

**Fix.** Each type is rounded as in DuckDB.

**What did not work.** `x + (y - x) * weight` with two roundings differed in 9 of 2,000 groups. Fused, it differs in none.

**Cost.** None.

**Test.** `TestQuantilesOfDecimalsAndTimesAreRoundedAsInDuckDB` in `test/queries`.
