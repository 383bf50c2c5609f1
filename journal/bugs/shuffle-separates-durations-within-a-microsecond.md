# A shuffle separated times that DuckDB equates

Durations that differ below a microsecond went to different ranks, so a join or a grouping in DuckDB was wrong on several workers.

**Found by** an independent review of the stated limits. Looking for relatives, we found that DuckDB 1.5 also cuts zoned timestamps in nanoseconds, which pandas makes.

**Cause.** Keys were placed by their nanoseconds, and the check compared only keys of different types.

**Fix.** Every time and duration is placed by its whole microseconds, cut towards zero as DuckDB does, and so is text that spells one. To put more keys together is never wrong. The refusal of two units of durations is deleted.

**Cost.** Keys within one microsecond share a rank.

**Tests.** `test_times_that_an_engine_cuts_to_microseconds_lie_together`, and `test_a_time_with_nanoseconds_lies_with_its_text` for the cut before 1970.
