# pandas read an output in a column's old unit or zone

If a table from pandas had a column replaced by one in another unit or zone, pandas misread the join's output or raised.

**Found by.** An independent test of the Python client.

**Cause.** A column's entry in pandas' metadata was kept if its logical type still fitted. That is the same for all units and zones, and for periods and durations. 08eb69c1 was right.

**Fix.** An Arrow dtype must spell the column's type, and a timestamp's must have its unit and zone. Durations, periods and intervals are compared likewise.

**A failed try.** Always dropping the entries of those three made a frame's output differ from that of its own file, which a test caught.

**Cost.** None.

**Test.** `test_pandas_is_told_no_stale_unit_or_zone`.
