# A legacy date missed a date that was cast from text

`d = txt::DATE` lost rows before 1582 if Spark had written `d` in its legacy calendar.

An independent test of the fixes to [column meanings](../meaning-in-the-type.md) found it.

The cast's result had no calendar, which stands for "no value is old". It now has SQL's, so the other date is converted, in a comparison and in an output.

The cost, from reading the code: such a date is refused in one output with old legacy values that `Describable` does not convert, namely nested dates and timestamps of 64 bits. A timestamp from text is as before, since converting its partner would fail the job.

Shown by `test_casts_to_dates_beside_the_legacy_calendar` in `python/tests/test_meaning_edges.py`.
