# A LIMIT over a lookup failed its count

A join of two large tables with `LIMIT` and no `ORDER BY` failed on every try, with "the keys that were looked up stand for N rows, but M have come".

**Found by** an independent test of the fixes to the engine. No release had it.

**Cause.** Two changes were each tested alone. One [stops a join](limit-makes-every-pair-of-a-join.md) once its reader has enough rows. The other has a lookup count its rows against its keys.
The first one's test had only broadcasts, which have no such count.

**Fix.** Once the reader has enough, fewer rows may come. More are still an error, and so are fewer while the reader wants them.

**Cost.** None. A row that is lost before the limit is reached goes unnoticed only if others fill the limit, and any rows are then a right answer.

**Test.** `TestRowsMayBeMissingButNotDoubledOnceTheReaderHasEnough`. We also ran eleven queries with a limit under both plans: outer, semi and anti joins, conditions and chains. Each gave as many rows as asked, all from DuckDB's full answer.
