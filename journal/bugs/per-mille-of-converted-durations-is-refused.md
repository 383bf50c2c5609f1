# A per mille of converted durations is refused

`1000 * (ms / 1000) / s` was refused, though 08eb69c1 answers it.

**Found by** an independent test of the second fixes.

**Cause.** Its factors [undo each other](truncated-duration-passes-for-converted.md), as those of a truncation do.

**Fix.** A duration also keeps its factors as they were written, until `//`, `%` or `round` cuts it. A ratio passes if those convert it. With nothing cut between them, such factors can hardly be meant to undo each other.

**Cost.** `ms / 1000 * 1000 / s` is parts per thousand, as in DuckDB, even if its author took `/` for a division of integers. `1000 * (ms // 1000) / s` is still refused, since it is also the ratio of truncated milliseconds.

**Test.** `test_a_ratio_of_converted_durations_may_be_per_mille` in `python/tests/test_meaning_edges.py`.
