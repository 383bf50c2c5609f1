# Constants beside a duration were refused

A constant that came through a `CASE`, a union or a subquery was refused beside a duration, and so was `(ms / 1000)::BIGINT = s`.

An independent test of the fixes to [column meanings](../meaning-in-the-type.md) found it. It was never released.

Only an expression that was itself a constant counted a duration's units. That is now part of a column's meaning, so it travels. A number has it if it is made of nothing but constants and durations that were cast, since a cast asks for the stored value.

Giving such columns no say anywhere was rejected: it would also have changed the dtypes of unions that have no duration.

The cost: no bound is known for such a value, so a sum over its union with a duration is written as a number.

Shown by `test_constants_and_casts_count_the_units_of_a_duration_wherever_they_come_from` in `python/tests/test_meaning_edges.py`.
