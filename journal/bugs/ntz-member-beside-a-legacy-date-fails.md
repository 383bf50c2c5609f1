# An old timestamp without a zone failed beside a legacy date

A filter on a struct's old `timestamp_ntz` failed the job if another member was a legacy date.

**Found by.** An independent test of the fixes to [column meanings](../meaning-in-the-type.md).

**Cause and fix.** Those of [the ordinary date in a struct](corrected-date-in-a-struct-is-rebased.md). Such a struct had been marked as mixed, which failed every old timestamp in it. It was never released.

**Test.** `test_each_member_of_a_struct_has_its_own_calendar` in `python/tests/test_meaning_edges.py`.
