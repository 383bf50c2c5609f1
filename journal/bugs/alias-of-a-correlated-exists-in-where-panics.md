# The alias of a correlated EXISTS panicked in WHERE

`SELECT EXISTS (... u.id < t.id) AS x FROM t WHERE x` ended in the panic "lost column", and so did such an `IN`.

**Found by** an independent review of the SQL binder.

**Cause.** The subquery's rows had two consumers: a semi join for the WHERE, and a join with a domain for the SELECT. That domain held the semi join, so one node had the same columns below it twice.

**Fix.** Only a subquery that is written in the WHERE becomes a semi join. One that comes by an alias is computed once, as a value. See also [the checks of invariants](../identity-and-scope-in-the-binder.md).

**Cost.** A filter by such an alias is a left join and a test, and no longer a semi join. The value was needed for the SELECT anyway.

**Test.** `TestASubqueryMayBeUsedThroughItsAlias`, `TestAnAnswerSurvivesRewritingItsQuery` in `test/queries`.
