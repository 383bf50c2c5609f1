# The last nanoseconds of a day were cast to the next

A time with a zone in the last 500 ns of a day became the next day's DATE.

**Found by** an independent review of the SQL.

**Cause.** DuckDB rounds nanoseconds to microseconds in its casts, and so did we. From a time with a zone to a DATE, alone, it does not. The drawn values had no time that tells the two apart.

**Fix.** That cast takes the day that the nanosecond is in. The comparison of all casts shows that every other one does round, also to DATE without a zone.

**Test.** `TestEveryCastAndFunctionOnEveryValueIsAsInDuckDB` in `test/expressions`.
