# A legacy struct hid its calendar from a computed date

Beside a struct of Spark 2 with an old date and an `INT96`, a computed 0001-01-01 was read back as 0001-01-03, and `SELECT *, recent + 1` was refused.

An independent test of the fixes to [column meanings](../meaning-in-the-type.md) found it. 08eb69c1 has the wrong date too.

A footer has one calendar for `INT96` and one for all else. Any column with a legacy `INT96` was left out when the second was settled, though its dates still put that in the footer. Now a column is left out only if it has no other legacy part. The calendar is also settled after the columns that cease to be `INT96` are converted, which mends `SELECT min(d), min(s.ts)`.

The cost: beside a computed date such a struct is converted, and its timestamps are no longer stored as `INT96`.

Shown by `test_a_legacy_struct_and_a_computed_date_are_written_in_one_calendar` in `python/tests/test_meaning_edges.py`.
