# Staging and partitions still lost three orders

`max` went by the wrong order for a DuckDB relation's `BIGNUM`, for an enum that two jobs in a row partitioned by, and for the first of two `ENUM` columns with one name.

An independent test of the fixes to [column meanings](../meaning-in-the-type.md) found it. 08eb69c1 is wrong in all three.

| Values | Cause | Fix |
|---|---|---|
| `BIGNUM` | It is staged as text | The staged file says so, and a query sorts it by its sign, length and digits |
| An enum's second partition | The note came from Arrow's schema, which lacks partition columns | It comes from the column's categories |
| Two `ENUM` columns of one name | The note went by name | It goes by position |

The first try refused to order a `BIGNUM`, though the answer can be had. `DECIMAL(38, 0)` was rejected, since longer numbers would fail. For the enums, the first try took the names from DuckDB's file, which left a streamed relation wrong.

The cost: each `BIGNUM` that is ordered is parsed. Ordering one beside a column of text or floats is refused, and a constant that is no whole number fails the job. An output still has it as plain text.

Shown by `test_a_bignum_is_ordered_as_a_number`, `test_a_partition_by_an_enum_keeps_its_order_through_two_jobs` and `test_two_enums_of_one_name_keep_their_own_orders` in `python/tests/test_meaning_edges.py`.
