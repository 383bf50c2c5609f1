# An enum in a list lost its order in a program

A program that copied a Polars table wrote a list of enums as plain categories, and a shuffle gave a list of ordered categories another order.

**Found by** the test of [the fix for older Polars](enum-of-an-output-has-another-order-in-polars-before-1-32.md), on Polars 2.2.

| It showed as | Cause | Fix |
|---|---|---|
| `List(Enum)` read back as `List(Categorical)`, which has no such order | `_layouts.rewrite` built the list anew, without its element's note | It keeps the note |
| Ranks with `lo, hi` and `lo, mid, hi` in lists kept those, to be merged as `lo, hi, mid` | It dropped any change of a list's elements that kept their type | It asks whether they changed, and not their type |
| Polars panicked at a struct with an enum | The index was widened to `int32`, which Polars does not read there | A nested enum gets `uint32` |

**Cost.** None. A struct in which nothing changes is no longer built anew.

**Tests.** `test_a_frame_of_polars_keeps_its_nested_enums_through_a_shuffle_and_a_write` and `test_a_shuffle_gives_the_ordered_categories_in_lists_one_order`.
