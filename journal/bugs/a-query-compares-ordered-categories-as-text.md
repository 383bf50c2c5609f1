# A query compared ordered categories as text

`ORDER BY`, `<` and `max` went by the text of ordered categories, so the greatest of low, mid and high was mid.

**Found.** An independent review of wrong answers found it.

**Cause.** The binder saw a `VARCHAR`. Only an ordered categorical that reached the output unchanged was refused.

**Fix.** [The meaning is now part of the binder's type](../meaning-in-the-type.md). Each value gets its rank as a prefix before it is compared. A Polars enum lists its categories in the footer. Those of pandas are read from
the dictionary pages, which must all agree. A join's filter refuses such a comparison.

**Cost.** Planning such a query reads the start of that column in each row group. That was not measured.

**Test.** `test_ordered_categories_compare_in_their_order` in `python/tests/test_meaning.py`.
