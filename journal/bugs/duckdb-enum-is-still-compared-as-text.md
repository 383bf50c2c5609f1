# A DuckDB relation's ENUM is compared as text

A query on a DuckDB relation orders an `ENUM` by its text, where DuckDB goes by the order of its values.

An independent test of the fixes to [column meanings](../meaning-in-the-type.md) found it.

**Cause.** DuckDB's stream has a dictionary that is not marked as ordered, and its file has plain text.

**Fix.** The package notes each `ENUM`'s values in the footers of the pieces, for nested ones too, and the binder orders by them.

**A wrong guess.** We meant to note them as Polars does. But DuckDB makes text of an `ENUM` that meets anything but the same `ENUM`, even one of its own values as a literal: `'high' < 'mid'` is then true. Polars' rule would have changed such filters, which were right. So the note has a key of its own, and DuckDB's rule.

**Cost.** Ordering by a whole struct or list with an `ENUM` is refused.

**A lead that was no bug.** A table that pandas partitions by an ordered categorical is compared as text. No file has the order, and pandas itself reads it back in the order of its text: `test_a_partition_by_ordered_categories_has_the_order_in_which_pandas_reads_it`.

Shown by `test_an_enum_of_duckdb_is_ordered_as_duckdb_orders_it`.
