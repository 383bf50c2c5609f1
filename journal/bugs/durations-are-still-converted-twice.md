# Durations were still converted twice

`ns / s / 1000 / 1000 / 1000` gave 1e-9 where DuckDB gives 1, and `sum(ms) // count(*) // 1000` was written as milliseconds.

An independent test of the fixes to [column meanings](../meaning-in-the-type.md) found it. It was never released.

[Two](duration-converted-by-hand-is-scaled-again.md) [patches](converted-duration-is-written-in-its-old-unit.md) had guessed from a factor's size whether it was a conversion, and the guess chose the value and the unit. It missed conversions in steps, and factors that are no constants.

The rule now: `*` and `/` work on a duration's stored numbers, as in DuckDB, and give a number. That is never converted and never written with a unit, nor is what it is added to or united with. The thresholds of 1000 and 12 are gone, and so is the code that undid a ratio's conversion.

| Other option | Why not |
|---|---|
| Multiply a ratio's factors up, and undo its conversion when they suffice | It cannot be undone behind an aggregate, and `ms / s / n` stays a guess |
| Refuse every ratio of different units | `ms / s / 1000` was exact in 08eb69c1 |
| Forget factors altogether | `ms / s` and `ms < s * 2` would compare 7 s with 7,000 s without a word |

So the factor is still kept, but it only chooses between DuckDB's answer and a refusal. Durations with no factor still meet in the finer unit, unlike in DuckDB, so `(ms - s) / 1000` divides milliseconds.

The cost: `wait * 2` and `sum(wait) // count(*)` are read back as numbers. `ms / s`, `ms / s * 100` and `ms / s / n` are refused. Tests that expected a duration from a product, or a converted ratio, now expect the number or the refusal.

Shown by `test_a_duration_that_may_have_been_converted_is_written_as_a_number`, `test_a_ratio_of_durations_is_converted_once` and `test_units_that_a_querys_factors_leave_different_are_refused` in `python/tests/test_meaning_edges.py`.
