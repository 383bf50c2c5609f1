# A truncated duration passed for a converted one

`ms // 1000 * 1000 = s` compared milliseconds with seconds, and was not refused.

**Found by.** An independent test of [the fix that keeps factors apart](converted-durations-are-refused.md), whose entry had listed this as a cost.

**Cause.** Only the factors that lead towards the other unit counted, even if another undid them.

**Fix.** Factors that undo each other exactly are dropped. Going back to one product was rejected: it refuses `100 * (ms / 1000) / s`. Others still count as a conversion, since nothing tells `ms // 1000 * 500` from 500 times the seconds.

**Cost.** `1000 * (ms / 1000) / s` was refused, [until later](per-mille-of-converted-durations-is-refused.md).

**Test.** `test_a_truncated_duration_keeps_its_unit` in `python/tests/test_meaning_edges.py`.
