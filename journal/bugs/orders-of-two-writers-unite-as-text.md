# The categories of two writers were united as text

A Polars enum and another writer's categories of the same order lost it in a union or `coalesce`.

**Found by.** An independent test of the fixes to [column meanings](../meaning-in-the-type.md). The `max` of low < medium < high was `medium`.

**Cause.** Polars' order is in the column's Arrow field, and all others are in `Column.ordered`. Each was kept only if both sides had it in the same place.

**Fix.** A Polars enum is united with another order as two of those are. A DuckDB `ENUM` had the same fault, and now keeps its order beside the same categories of any writer.

**Cost.** If a Polars enum and a pandas categorical have different orders, ordering their union is refused, as for two of pandas. It can still be written, as text.

**Test.** `test_categories_of_two_writers_keep_their_order_together` in `python/tests/test_meaning_edges.py`.
