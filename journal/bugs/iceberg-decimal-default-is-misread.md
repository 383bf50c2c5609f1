# An Iceberg decimal default is misread

A default of "1.5" for an Iceberg decimal with two places was read as 0.15.

**How it showed.** An independent review of tables as inputs found it. It was a lead, which the test confirmed.

**Cause.** Its digits were taken for the stored integer, as if it had all its places.

**Fix.** It is given the column's scale first.

**Test.** `test_a_decimal_default_that_lacks_its_last_zeros`.

**Cost.** None.
