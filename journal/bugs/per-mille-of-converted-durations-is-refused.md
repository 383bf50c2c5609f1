# A per mille of converted durations is refused

`1000 * (ms / 1000) / s` is refused, though 08eb69c1 answers it.

**Found by** an independent test of the second fixes.

**Cause.** Its factors [undo each other](truncated-duration-passes-for-converted.md), as those of a truncation do.

**Open.** The same factors mean milliseconds in one query and a thousand times the seconds in another. We kept the refusal, since the other bug is a wrong answer.

**Test.** [Its script](../../test/known/testdata/per-mille-of-converted-durations-is-refused.py) is expected to fail.
