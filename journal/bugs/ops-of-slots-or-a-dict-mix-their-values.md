# Ops with their setting in a slot or a dict mixed their values

Ranks that reduced with two objects' methods in different orders got wrong values if the setting was in a slot, a tuple's field or a dict, or the method was wrapped by `functools`.

**Found by** an independent test of users' programs. `08eb69c1` has no such check.

**Cause.** [The search for an op's attributes](ops-in-other-orders-pass-behind-super-or-a-decorator.md) read only `__dict__`, and followed only plain functions.

**Fix.** It reads those places too. The first try missed `singledispatchmethod`, which gives a closure and no method. So an object that a function is bound to now counts as a method's own does, by the attributes that the code names.

**Cost.** More values are looked at in each reduction, which was not timed.

**Test.** `test_ops_in_other_orders_fail_the_job_however_the_object_keeps_its_setting`.
