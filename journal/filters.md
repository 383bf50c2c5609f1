# Filters

Keeping only the PASS variants meant rewriting the table first. A filter has to mean what it does in DuckDB, leave out what
statistics rule out, and cost a join without one nothing.

## One form for rows and for statistics

The usual design has an evaluator for each type and operator, and a second one for bounds. They must agree, and a slip in the second loses rows silently.
Here each value has a sort key, and each comparison becomes a sorted list of cuts between the keys that pass and those that do not. A row passes by a
binary search, and a row group is ruled out if both of its bounds fall in the same gap. `n < 9.5` on integers needs no cast: its cut lies between two keys.
A dictionary's entries are tested once. Typed loops would be faster, and were not tried.

A file's bounds go through the same conversion as its rows, so partition values, missing columns and widened types need no code.

| Statistics | Are |
|---|---|
| Of floats | Silent on NaN, which DuckDB puts above infinity. So `qual > 30` rules nothing out, and `qual < 30` and `BETWEEN` do |
| In the older fields | Used for signed numbers only |
| Cut short | Still bounds, as the format says. Taking every maximum for a prefix was considered: `chr21` would then read `chr2` too |
| Without a count of NULLs | Not a count of zero. The library's structure cannot tell the two apart, so the reader has its own |

## A rejected row is a row with no key

Taking rows out of each batch would have renumbered them, and a lookup finds a row's key by its number. So the code that reads keys marks them, and the
pilot sample, the sampling round and both plans get the filter from there. The planner's sums have a third outcome, and still must cover every row.
Row groups that are ruled out get no numbers at all, so shares stay even and a leftover round knows nothing of filters.

## What DuckDB does that we did not expect

- A `FLOAT` is compared with `0.1` as a float and with `1e-1` as a double. One exponent in an `IN` list changes what the others mean.
- We expected a long decimal literal to have its whole part and its fraction rounded apart, and wrote that twice, for the join and for `verify`. Random filters
  did not notice. A test of 2,000 literals did, in 67: DuckDB 2.0 takes the nearest float. Another seed then found that 2.0.0 and 2.0.1 disagree on whole numbers of over 18 digits, so those are refused for floats.
- `n = '1.4'` is true of the integer 1, and a date equals any time of its day if that is in plain quotes. A zone is dropped if the column has none,
  and the machine's is assumed if the literal has none. All of these are refused.

## Reading a tenth

One of 24 chromosomes is 4.2% of a 68 MB table that DuckDB wrote. These are the bytes asked of the store by 4 workers, footers included.

| | Sorted, in groups of 8,192 rows | Partitioned, one group a file |
|---|---|---|
| Ruling out row groups | 10.2 to 10.5% | 24.0% |
| And no cuts inside a small row group, and no look at the first rows | 6.5 to 7.8% | 6.6 to 6.7% |

We had guessed that the first line would do. But a file with no page index is read from the start of the row group by every rank that shares it, and the
planner's look for an order read one group more. Every footer is still read, 2.3% here, since a column that only a skipped file has is a column of the table.

## On the parser and the kernels of SQL

Once there were a [parser](sql-parser.md) and typed kernels for queries, the filter's own scanner, parser and sort keys were a second copy. We tried two ways to drop them.

| ns a row, in batches of 8,192 | Sort keys | The filter as one expression | Each predicate as one |
|---|--:|--:|--:|
| `n < 1` | 22 to 41 | 3.9 to 4.7 | 2.2 to 5.1 |
| `s = 'a'` | 21 to 42 | 10 to 18 | 8 to 27 |
| `s = 'a'`, dictionary of 24 | 2.9 to 5.6 | 7.0 to 12 | 2.4 to 3.9 |
| `f > 0.5`, dictionary of 24 | 2.8 to 4.6 | 12 to 16 | 2.6 to 4.1 |
| `list IS NULL` | 2.7 to 7.6 | 7.0 to 9.7 | 3.8 to 4.8 |
| 60 regions | 3,500 to 5,000 | 570 to 830 | 220 to 350 |
| 3,000 regions, dictionaries | 12,000 to 17,000 | 210,000 to 270,000 | 10,000 to 11,000 |
| Their memory | 2 MB | 44 MB for each goroutine | 13 MB, shared |

Each was timed alternately with the sort keys, at least three times, on a machine that was very busy. We had expected one expression to win everywhere. But its
kernels keep vectors for every node, so a long filter must take few rows at once, and they test a dictionary's numbers row by row. So `AND`, `OR`, `IS NULL` and the look-up in a
dictionary stay with the filter, and each comparison and its pruning are the kernels'. The price is in compiling: a list of 100,000 numbers takes 1.0 s and 41 MB, and took 0.6 s and 12 MB.

Typing a filter as a query does was rejected too. That casts columns, and a cast can fail on a row: a timestamp in milliseconds, or an 8-bit column that holds a larger number.
A filter never could, and `verify` has to agree with it. So a literal is still brought to the column's stored integers, as its floor or its ceiling.

Before the old code went, 60,000 random filters on 41 types of column and on random schemas, and 14,000 on retyped partition columns, gave the same rows and the same refusals with both. None read a row group that the old code skipped.

An independent review found one filter that 767092a9 took and this refused: one that a program nests, a pair of parentheses for each region. The queries' limit of 1,000 levels
counts operators too, so 600 regions could pass it. A filter now has a limit of its own, since no planner walks it.

The rest held. Of 900 filters on 18 columns, most named by keywords, `r.read` gave DuckDB's rows in all 5,327 readings of files from DuckDB, pyarrow and Polars. Twenty of them
gave the same counts through both versions' `join`. These are a semi join of 3M rows on 2 workers, three times by turns, on a busy machine:

| Filter | 767092a9, CPU seconds | Now | Largest worker, MiB |
|---|--:|--:|--:|
| `chrom = 'chr1' AND q < 30` | 0.73 to 0.74 | 0.63 to 0.71 | 84, now 88 |
| A list of 13,000 numbers | 2.2 to 2.4 | 1.4 | 88, now 96 |
| A list of 10,000 strings | 1.6 to 1.7 | 1.0 to 1.2 | 88, now 102 |
| 100 regions | 6.8 to 7.7 | 2.4 to 2.6 | 78, now 88 |
| 100 strings, joined by `OR` | 7.5 to 7.8 | 3.6 to 4.0 | 86, now 103 |
