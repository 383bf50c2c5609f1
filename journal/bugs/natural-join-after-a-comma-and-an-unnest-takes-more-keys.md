# A natural join after a comma and an unnest took more keys

`FROM t, unnest(l) g(gene) NATURAL JOIN p` also joined by the columns of `t`, and gave 7 rows for 18.

**Found by** an independent review of the SQL binder.

**Cause.** All that stands before the comma is moved into the join's left side, so that the unnest can see it. The join then looked its names up there.

**Fix.** A scope knows how many of its columns stand before the comma. `NATURAL` leaves those out, and `USING` and `ON` take them only if no other has the name.

**What did not work.** Hiding those columns altogether would refuse `ON p.id = t.id`, which DuckDB answers.

**Cost.** None.

**Test.** `TestAJoinAfterACommaHasItsOwnNames` in `test/queries`.
