# Text with a named zone could not be cast

A query failed on `'2024-01-02 10:00:00 CET'`, which DuckDB casts.

**Found by** an independent review of the SQL.

**Cause.** After a space, the cast took only UTC and GMT.

**Fix.** As in DuckDB, a type with no zone ignores the name, and one with a zone looks it up, in Go's database. DuckDB also knows ICU's 25 short names, such as PST, and any case. A time that clocks show twice is the later.

**A try that failed.** `Europe/Berlin` worked and `CET` did not: a check for a date that ends in a bare `T` refused every name that ends so.

**Limits.** DuckDB reads `UTC+0530` as five hours, so that stays a bad cast here. So is a name in another case than its own, capitals or a title's, such as `america/port_of_spain`.

**Cost.** The zones add about 450 kB to the executable, by Go's documentation.

**Test.** `TestEveryCastAndFunctionOnEveryValueIsAsInDuckDB` in `test/expressions`.
