# A NaN on one rank made a Python maximum lose other ranks' values

**How it showed.** An independent review took the maximum of 0 to 70 on eight ranks, of which one had NaN, and got 30.

**Cause.** Python's `min` and `max` keep the first of two values that have no order. They are then not associative, and the tree combines ranks in groups.

**Fix.** NaN is passed on, as it was for arrays. Other values of which neither is the larger and that differ, such as tuples with a NaN in them, raise. The worker's own reductions of large arrays use Go's `min` and `max`, which pass NaN on already.

**Test.** `python/tests/programs/values.py`, with the NaN on each rank in turn, and `test_a_mistake_fails_the_job_at_once`.

**Cost.** None.

**Review.** Python's own `min` and `max`, given as functions, still lost the values, and `operator.add` and NumPy's ufuncs still stretched arrays. They now get the same care as the ops with names. A tie between objects of a class with `functools.total_ordering` raised, and does no longer. The same tests have both.
