# Lookups in a table that every rank holds

## The problem

Most joins of a query are with a small table, and often few rows match. Then the cost is that of saying no.

## The design

A finder gives only the rows that have partners. All later work is on those, and is package `pair`'s, as for any lookup. Only the time depends on which finder is used.

| Key | Finder |
|---|---|
| One integer, in a range of up to 96 times the rows | A bitmap with running counts, which is exact and numbers the keys. A plain table of numbers would be 16 times as large |
| One column with a dictionary | Each entry is looked up once, after as many rows have come as it has entries |
| Any other with an integer in it | A Bloom filter of the integer column with the most values, and then the hash table. The filter pauses if it lets two thirds through |
| The rest | The hash table |

[Later](cpu-of-queries.md) the bitmap came to span 149 times the rows, and to serve keys of several integers.

`BenchmarkLookup` gave these, in ns a row with one column of each side. The machine had up to five busy threads a core, so compare only within a line.

| | Without | With |
|---|--:|--:|
| The bitmap, where 2% of the rows match | 22 | 5.2 to 17, median 6.8 |
| The Bloom filter, for one sparse integer, 2% | 22 | 11 |
| The Bloom filter, for two columns, 2% | 44 | 13 |
| No tables of starts and of rows, where rows have one size and keys are unique and in order; a million keys, all match | 67, 63, 66 | 49, 43, 41 |

A lone figure is one run. The dictionary's gain was not measured.

## Chains of lookups on four columns

We expected the finders to decide the night's statements. They did not: most of their catalogues are too large to broadcast, and the top of every profile
was a cache miss on a key's bytes, in lookups that ask. These are seconds of user CPU on 8 workers, in alternating runs on the same busy machine.

| Change | Statement | Before | After |
|---|---|--:|--:|
| A key of up to 15 bytes lies in a cell of 16, and a broadcast's hash table begins at its expected size | annotate | 36.4, 36.1, 30.6 | 35.7, 33.7, 29.0 |
| | prefix | 12.9, 12.0, 8.6 | 10.9, 9.2, 9.4 |
| A left join on unique keys passes rows through while a later lookup reads its keys, and a broadcast one lets chunks be copied | annotate | 29.2, 30.9, 31.7 | 27.0, 26.8, 27.7 |

The cell costs a longer key 8 bytes more, and its gain is near the noise. The first version of the second change copied chunks of row groups that had rejected rows,
and so gave wrong rows. Its test found that before it was used: in a second reading, the source leaves it to the reader to know which rows are rejected.
