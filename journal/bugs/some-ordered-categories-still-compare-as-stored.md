# Some ordered categories still compared as stored

`max` and comparisons ignored the order of categories that are numbers, that an earlier job had made a partition column, or that differed between the chunks of a table in memory.

An independent test of the fixes to [column meanings](../meaning-in-the-type.md) found all three.

| Categories | Cause | Fix |
|---|---|---|
| Numbers, such as 3 < 2 < 1, in memory | pyarrow writes the order only of text | If they do not ascend, the staged file says that the order is lost. What needs it is refused |
| Chunks with `lo, hi` and `lo, mid, hi` | pyarrow merged them as `lo, hi, mid` | They get the one order that agrees with all, as in a shuffle. If there is none, the file says that it is lost |
| A Polars enum in `partition_by` | A partition column is in no Arrow schema | The footer has its values, unless they are sorted. If the files disagree, what needs the order is refused |

Refusing such a table at once was rejected, since most jobs never order by that column.

Our first version made the partition column an enum again in the next output. That would have changed its type between two nights, which then cannot be read together, so it is still written as text.

What stays is [a limit](../../docs/tables.md#what-a-table-cannot-show): a file that pandas wrote with ordered numbers has no trace of their order, and they compare as numbers.
We wrote the same values with the orders 1 < 2 < 3 and 3 < 2 < 1, by pandas 3.1 and pyarrow 27: the two files are equal byte for byte, and pandas reads both as plain `int64`.
So the order cannot be honoured, and our answer is that of pandas on the file. A refusal would also meet every ascending rating, which is answered rightly today.

A partition by pandas' categories is text, as when pandas writes it.

Shown by `test_the_chunks_of_a_table_give_its_categories_one_order` and the three tests after it in `python/tests/test_meaning_edges.py`.

**fastparquet was another matter.** Trying pandas' other engine showed that its two files differ: the dictionary page has the numbers in their order. pandas gave 1 for the greatest of 3 < 2 < 1, and we gave 3.
Such a column's dictionaries are now read when a query needs its order, as those of text are. If they ascend, the query runs as before. If not, it is refused, as for a table in memory.
We ran 17 jobs on each of eight such columns before and after. Only the two that do not ascend changed, and only where they are ordered or put in a list. `test_numbers_that_fastparquet_has_put_in_another_order_refuse_only_what_needs_it`.

**For pyarrow's file no fix is possible.** `Categorical([1, 2, 3, 1], order, ordered=True)` gives a file with one MD5 for the orders `[1, 2, 3]` and `[3, 2, 1]`. The greatest is 3 in one and 1 in the other.

**Still open,** and expected to fail: `test_ordered_numbers_in_a_file_of_pandas_keep_their_order`.
