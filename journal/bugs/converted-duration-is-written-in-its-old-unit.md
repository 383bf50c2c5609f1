# A converted duration was written in its old unit

`ms // 1000` was written as a duration in milliseconds, so the next job converted it again, and `ms / s / 1000` was converted twice in one query.

An independent test of the fix to [conversions by hand](duration-converted-by-hand-is-scaled-again.md) found both. They were never released.

A query knows a duration's factor, but a footer has no place for it. A result is now written as a plain number, as in DuckDB, if its factor could have changed its unit: 1000 or more, or 1/12 or less. Writing `ms // 1000` as seconds was rejected, since `wait * 1000` may really mean a longer wait.

A ratio forgot that its operands had been brought to one unit. It now remembers. If the conversion follows at once, the ratio is taken of the stored values. If an aggregate or a subquery lies between, the query is refused.

The cost: `wait // 100` is read back as a number. In the next job, `secs = s` is refused like any number beside a duration, and needs `s::BIGINT`. A conversion of a ratio in steps, as `ms / s / 10 / 100`, is not taken for one.

[A simpler rule](durations-are-still-converted-twice.md) has since made every product a number.

Shown by `test_a_duration_that_may_have_been_converted_is_written_as_a_number` and `test_a_ratio_of_durations_is_converted_once` in `python/tests/test_meaning_edges.py`.
