# The legacy calendar still missed computed dates

An old date in Spark's legacy calendar did not equal the same date if the query had computed that, as in `d = recent - 719162` or `ts = txt::TIMESTAMP`.

An independent test of [an earlier fix](legacy-date-misses-a-date-cast-from-text.md) found it.

A value with no calendar was taken to have no old dates. Statistics show that for a file's column, but nothing shows it for a computed one, and the earlier fix covered only the cast of text to `DATE`.

Now every computed date or timestamp may be of any age. Legacy values that meet one, or share a footer's calendar with one, are converted.

Marking all computed values as old was rejected. Old legacy timestamps outside UTC [cannot be converted](old-legacy-timestamp-fails-a-query.md), so `ts < recent - INTERVAL 2 DAY` would have begun to fail. Those stay as they are, and the job fails only if a computed value really is old.

The cost: one more pass over such a column, which was not measured. Beside INT96 timestamps from another zone, which have no statistics, an old computed value fails the job even if none of them is old.

Shown by `test_a_computed_date_meets_the_legacy_calendar` and the two tests after it in `python/tests/test_meaning_edges.py`.
