# An op was refused for its object's other state

A right Python program failed if it reduced with a method of an object, and an attribute that the method never used went round the ranks.

**Found by** an independent test of the fixes to users' programs, with a solver that goes round a ring of blocks. `08eb69c1` gave the right sum.

**Cause.** [The check for ops in different orders](reduction-ops-bound-to-other-values.md) took all of an object's attributes for values that its method is bound to.

**Fix.** Only the attributes count that the method's code names, or that of the methods and properties which it names. That is the rule by which Python fills a closure.

**What is left.** An attribute that is reached only by `getattr`, or by a function outside the class, is not compared. One that the op names only to log it still counts.

**Cost.** A look at the method's code in each call, which was not timed.

**Test.** `test_an_op_is_bound_to_only_those_attributes_of_its_object_that_it_uses`.
