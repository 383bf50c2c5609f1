# A rank's own value hid ops in different orders

Ranks that used two ops in different orders got wrong values with status 0, if the op also named `r.rank` or a dict that held a value of the rank's own.

**Found by.** An independent test of the fixes to users' programs.

**Cause.** All that an op is bound to goes into one hash, so one value that differs by rank hides a permutation of the others. [The fix for slots and dicts](ops-of-slots-or-a-dict-mix-their-values.md) had added such values.

**Fix.** `r` no longer counts, and [nor does what the op does not pick](op-bound-to-a-dict-or-an-object-fails-a-right-program.md).

**Limit.** An op that really reads a value of the rank's own still hides the order, as [equal collectives do](sums-in-another-order-are-mixed-up.md).

**Cost.** None.

**Test.** `test_a_rank_s_own_values_do_not_hide_ops_in_other_orders`.
