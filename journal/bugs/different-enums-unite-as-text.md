# Polars enums with different categories were ordered as text

After a union or `coalesce` of two such enums, the greatest of low, mid, high and crit was mid.

**Found by** an independent review of column meanings, as a lead. DuckDB goes by the text too.

**Cause.** The united column was neither enum, and so became plain text. Only pandas' categories noted that their orders disagree.

**Fix.** Enums note it too. Ordering such a column is refused unless both lists are sorted. It can still be written, grouped and tested for equality.

**Cost.** A query that wants the order of the text needs a cast to `VARCHAR`.

**Test.** `test_enums_with_different_categories_have_no_order_together` in `python/tests/test_meaning_edges.py`.
