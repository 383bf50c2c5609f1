# Ops in other orders passed behind `super()` or a decorator

Ranks that reduced with two objects' methods in different orders got wrong values if the method had a decorator or called `super()`.

**Found by** an independent test of the fixes. One rank wrote wrong maxima, with status 0. `08eb69c1` has no such check.

**Cause.** [The search for the attributes that a method uses](op-of-an-object-with-own-state-is-refused.md) read only the most derived member of a name, and no closure.

**Fix.** It also reads the functions that a function is bound to, and the base classes' members where the code names `super`.

**Helpers.** If the bytecode shows that a method hands `self` on, as in `pick(self, a, b)` or `Base.best(self, a, b)`, the functions that it names are read too, two calls deep. Counting all attributes instead would refuse right programs again.

**What is left.** A setting that lies deeper, or has a computed name, is not seen. Such calls count as [equal collectives](sums-in-another-order-are-mixed-up.md). An attribute that is named only to be logged still counts.

**Cost.** More code is read, once in a step. That was not timed.

**Tests.** `test_ops_in_other_orders_fail_the_job_behind_a_decorator_or_super` and `test_ops_in_other_orders_fail_the_job_behind_a_function_that_is_given_self`.
