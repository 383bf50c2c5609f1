# The least timestamp hid minus infinity from a filter

A row group with the least 64-bit timestamp and with -infinity was ruled out for `ts::DATE = '-infinity'`.

**Found by** an independent review of the functions of SQL.

**Cause.** A cast between times was taken to keep their order. That one number lies below -infinity, and is cast to a finite date.

**Fix.** No row group is ruled out by a bound below -infinity.

**Cost.** None.

**Test.** `TestCornersOfFunctions` in `test/queries`.
