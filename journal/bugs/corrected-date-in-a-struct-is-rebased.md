# An ordinary date in a struct was converted as a legacy one

`s.born` gave 0001-01-03 for 0001-01-01, if only a timestamp beside it was in Spark's legacy calendar.

**Found by.** An independent test of the fixes to [column meanings](../meaning-in-the-type.md).

**Cause.** A column had one calendar for all of its leaves. It was never released.

**Fix.** A column notes for each leaf that may be old whether it is a legacy one. A member gets only its own calendar, and the conversion of a whole struct, list or map skips the other leaves.
We note both answers, and not only the legacy leaves, so that a path which is not found keeps the calendar of the whole.

**Cost.** None at run time. A leaf that is a legacy one in only some files fails on an old timestamp.

**Test.** `test_each_member_of_a_struct_has_its_own_calendar` in `python/tests/test_meaning_edges.py`.
