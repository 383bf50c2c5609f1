# A legacy timestamp was not converted beside a date constant

A timestamp in Spark's legacy calendar kept its stored value beside a `DATE` constant from 1582 to 1899.

**Found by.** An independent test of the fixes to [column meanings](../meaning-in-the-type.md). `t = DATE '1800-01-01'` lost its row, and `coalesce(t, DATE '1753-01-01')` moved a day of 1500 by ten days.

**Cause.** The constant was judged as a date, which is the same in both calendars from 1582 on. It is used as a timestamp, for which that holds only from 1900.

**Fix.** It is cast to the column's type before it is judged, as a string already was.

**Cost.** Such a query converts the column.

**Test.** `test_a_date_constant_beside_a_legacy_timestamp_is_as_old_as_a_timestamp` in `python/tests/test_meaning_edges.py`.
