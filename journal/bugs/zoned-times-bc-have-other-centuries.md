# Zoned times BC had other centuries

`date_trunc` and `date_diff` by decades, centuries or millennia differed from DuckDB's for a zoned time before the year 1.

**Found by** running DuckDB's own tests of SQL.

**Cause.** For zoned times DuckDB rounds the year within its era, so 44 BC becomes 40 BC. For other times it rounds the astronomical year, -43, which was done for both.

**Fix.** Zoned times go by the era. Their difference is that of the rounded years, in whole periods.

**Cost.** None.

**Test.** `TestZonedTimesBCAreTruncatedAsInDuckDB` in `test/queries`.
