# A query joined and united durations of different units

A query compared and united durations by their stored integers, so 7,000 s equalled 7 s.

**Found.** An independent review of wrong answers found it.

**Cause.** The unit is in Arrow's schema, which the binder never got.

**Fix.** [The meaning is now part of the binder's type](../meaning-in-the-type.md). Durations that meet are multiplied into the finer unit. Whole structs or lists whose units differ are refused.
Dates in Spark's legacy calendar had the same fault, and are converted when they meet others or are computed with.
At first `SELECT d, d + 1` of such dates was refused for having two calendars. Both are now converted.

**Cost.** A duration no longer meets a column of plain integers without a cast. A sum of durations is a duration, and fails if it needs more than 64 bits.

**Test.** `test_durations_meet_in_the_finer_unit` and `test_sparks_old_calendar_is_kept_or_converted` in `python/tests/test_meaning.py`.
