# Exact queries were refused for what their columns mean

Four ordinary queries on old dates, ordered categories and durations, which had been exact, were refused or failed.

An independent test of the fixes to [column meanings](../meaning-in-the-type.md) found it.

- `SELECT d, d + 1` in Spark's legacy calendar already ran again when this was taken up.
- `ts::DATE >= DATE '2020-01-01'` failed at a timestamp of 1899. A cast that is only compared with constants from 1900 on now skips the conversion. Other functions [were mended later](old-legacy-timestamp-fails-a-query.md).
- `GROUP BY` of pandas' ordered categorical was refused. A group's key is now written as its least value is: with its text, and without the order. That is the cost.
- `wait / 1000 >= k` was refused. See [the conversion by hand](duration-converted-by-hand-is-scaled-again.md).

The test also reported that `--partition-by` refuses `wait // 1000`. That was not taken up; it needs a cast to `BIGINT`.

Shown by `test_casts_to_dates_beside_the_legacy_calendar` and `test_ordered_categories_can_be_grouped` in `python/tests/test_meaning_edges.py`.
