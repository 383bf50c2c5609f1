# ANY of a list could not be repeated in GROUP BY

`SELECT 'x' = ANY(tags) ... GROUP BY 'x' = ANY(tags)` was refused, as was any subquery that was repeated there.

**Found by** an independent review of the SQL binder.

**Cause.** Each subquery had a shape of its own.

**Fix.** Its shape is its tokens, its comparison, the SELECT that it stands in, and the values that it borrows.

**What did not work.** The name that DuckDB gives its column would not do. That leaves out a star's `EXCLUDE` and grouping sets, so different subqueries would be taken for one. And the first fix put the tokens' words in lower case. A test of it found that subqueries of a map's keys `m.A` and `m.a` were then one. So a repeated subquery must have the same case.

**Cost.** None.

**Test.** `TestAnExpressionIsTheSameHoweverItIsSpelled`, `TestExpressionsThatDifferAreNotTakenForOne` in `test/queries`.
