# A chain of full joins never ended

Each FULL JOIN with a condition besides its keys doubled a query's steps, so 16 of them over 100 rows would have run for hours.

An independent test of SQL found it.

**Cause.** `lowerCondition` makes such a join the union of two, each with a copy of both inputs. The limit on scans is checked before those copies exist.

**Fix.** Such a join is spooled if it lies below one that may copy it, so the copies are scans of its result. Spooling both inputs of every such join
would also do, but would write plain tables to the store for nothing. It was not tried.

**Cost.** In a chain, each of these joins but the last writes its rows to the store once, and is no longer computed twice.

**Test.** `TestEachFullJoinWithAConditionAddsAFewSteps` in `internal/engine/flow`.
