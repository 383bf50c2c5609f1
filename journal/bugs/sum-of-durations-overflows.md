# A sum of durations overflowed

`sum(wait) / 1e9` failed for a total above 292 years in nanoseconds.

An independent test of the fixes to [column meanings](../meaning-in-the-type.md) found it.

Every sum was cast back to 64 bits at once, so that readers would take it for a duration. It now keeps 128 bits until it is written. A sum that is itself written must still fit; `sum(wait::BIGINT)` need not.

Shown by `test_a_sum_of_durations_must_fit_only_if_it_is_written` in `python/tests/test_meaning_edges.py`.
