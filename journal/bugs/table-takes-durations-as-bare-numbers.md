# A table took durations as bare numbers

Two waits of 7 seconds were committed to one Delta column as 7 and 7,000,000.

**Found by.** An independent test of the fixes to [column meanings](../meaning-in-the-type.md).

**Cause.** The check against the table saw only an `INT64`, and pandas picks a duration's unit by its source. Periods fared alike.

**Fix.** A duration or a period, also within a list or a struct, is refused for a table, whose schema has no unit to convert it to. Spark's intervals have one unit always, and pass as before.

**Cost.** A job that committed durations of one unit now needs a cast to `BIGINT`.

**Test.** `test_a_table_takes_no_numbers_without_their_unit` in `python/tests/test_meaning_edges.py`.
