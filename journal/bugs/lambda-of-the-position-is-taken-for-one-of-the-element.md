# A lambda of the position was taken for one of the element

`lambda x: x > 2` and `lambda x, i: i > 2` counted as one expression in aggregates, unnests, windows, groups and sort keys, and so did a map's keys `m.A` and `m.a`.

**Found by** an independent review of the SQL binder.

**Cause.** A term's shape lacked the number of a lambda's parameters, and had each member's name in lower case.

**Fix.** [The shape](../identity-and-scope-in-the-binder.md) has both. A struct's member is known by its index, and a map's key by its exact text.

**Cost.** A member of a lambda's parameter must be spelled alike in SELECT and GROUP BY, since the parameter has no type when it is resolved.

**Test.** `TestExpressionsThatDifferAreNotTakenForOne`, `TestAnAnswerSurvivesRewritingItsQuery` in `test/queries`.
