# Months and hours were taken from a zoned time in the wrong order

`taken - INTERVAL '1 month 12 hours'` was up to two days off DuckDB's answer near a month's end, if the time had a zone.

**Found by** an independent review of the SQL. The drawn intervals never had both months and hours.

**Cause.** We always added months, then days, then microseconds.

**A wrong guess.** We expected DuckDB to reverse the whole order when it subtracts. But `- INTERVAL '1 month 1 day'` did not differ, and `+ INTERVAL '1 month -1 day -12 hours'` did.

**Fix.** With a zone, the microseconds come first if any part goes back in time. Months always come before days.

**Test.** `TestEveryCastAndFunctionOnEveryValueIsAsInDuckDB` in `test/expressions`.
