# A missing space before a subquery gave other columns

`SELECT n/(SELECT ...), rank() OVER ...` gave the columns of the FROM in place of its results, or panicked.

**Found by** an independent review of the SQL binder.

**Cause.** Rows that are computed once were known by a place in the text. Those of a window took the first item's place plus one, which here is the subquery's.

**Fix.** They are known by their syntax node and their purpose.

**Cost.** None.

**Test.** `TestSharedRowsAreNotKnownByTheirPlaceInTheText`, `TestAnAnswerSurvivesRewritingItsQuery` in `test/queries`.
