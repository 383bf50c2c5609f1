# An op with a dict or an object in its closure failed a right program

The check for ops in different orders failed right programs, and crashed on two kinds of settings object.

**Found by.** An independent test of the fixes to users' programs.

**Cause.** [The fix for slots and dicts](ops-of-slots-or-a-dict-mix-their-values.md) took all of a dict's values, and any attribute whose name was anywhere in the op's code. One that the op never read could go round the ranks. It also ran the user's `__getattr__` and `values`. No release had this.

**Fix.** Of a value in a closure, only what the code picks from that very variable counts, by an attribute or a constant key. If the code does more with it, the older search applies. Undoing the earlier fix was rejected, since the wrong answers that it had stopped would be back.

**Cost.** None.

**Test.** `test_what_an_op_does_not_read_of_its_closure_may_go_round`.
