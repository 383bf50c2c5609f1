# TRY_CAST of rare spellings differed

`'08:15:'` and `'2021\03\04'` were NULL as a time and a date, and `'2021-03-04 '` and `'0x2A '` had values, each unlike DuckDB.

**Found by** an independent review of the functions of SQL.

**Cause.** One pattern served dates, times of day and timestamps, after the spaces had been cut. DuckDB has a grammar for each.

**Fix.** A time of day has its own pattern, and spaces count where they do in DuckDB. The test draws 3,000 spellings from their parts.

**Cost.** A day with a space after it can still be cast to DATE, but no longer to TIMESTAMP. The usual forms keep their fast path, unless they have spaces around them.

**Test.** `TestDrawnSpellingsAreCastAsInDuckDB` in `test/queries`.
