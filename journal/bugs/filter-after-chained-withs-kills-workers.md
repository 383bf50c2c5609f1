# A filter after chained WITH steps killed workers

A filter on a column that 20 WITH steps had recoded grew to hundreds of thousands of terms, and workers were killed for their memory.

An independent test of SQL found it.

**Cause.** To move a condition below a step, the optimizer writes the step's expression into it. An expression that names its column twice doubles the condition.
The only bound was a million terms for the whole query, which protects the planner but not the workers.

**Fix.** A condition stays where it is if moving it would repeat a computed value and leave it with over 1,024 terms.
Lowering the query's budget was not tried: long IN lists draw on it too, when they are copied across a join's keys.

**Cost.** Such a condition prunes no row groups.

**Test.** `TestAConditionDoesNotDoubleAtEachSubquery` in `internal/engine/optimize`.
