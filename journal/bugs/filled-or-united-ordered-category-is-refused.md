# An ordered category was refused after `coalesce`, `CASE` or a union

A query could not write `coalesce(band, 'adult')` or a union of pandas' ordered categories, though 08eb69c1 gave DuckDB's rows.

**Found by** an independent review of SQL on pandas' files. It was never released.

**Cause.** Such values now keep their order, so that they sort by it. An output refuses to lose an order, and only groups and extremes were exempt.

**Fix.** So is every value that a query picks among several, also within a struct or a list. A column that is only passed through is still refused.

**Cost.** None. Those values are written without their order, as by 08eb69c1.

**Test.** `test_ordered_categories_can_be_filled_and_united` in `python/tests/test_meaning_edges.py`.
