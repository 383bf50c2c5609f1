# Kernels for expressions

Filters, keys and SQL need one set of kernels that mean what DuckDB's do. DuckDB has 9 types of integer, 4 widths of decimal, and flat, constant and
dictionary vectors. A loop for each combination would be most of the code.

## Few forms

| Choice | What it spares | What it costs |
|---|---|---|
| Every integer, decimal, date, time and boolean is an `int64` in a kernel. A vector gains upper halves only if one of its values needs them | A loop for each width. A `DECIMAL(38,2)` of ordinary prices runs at the speed of a `BIGINT` | Widening a narrow column |
| A vector knows a bound on its values, and arithmetic adds or multiplies the bounds. Only if that might overflow does it go row by row, in 128 bits | A check in the fast loop, and a slow loop for each type | Values within a factor of two of their type's limit take the slow loop |
| Chosen rows are gathered when a column is read, 1,024 at a time, and a constant is a whole vector | Loops with and without a selection, or a constant | A copy, unless the rows are consecutive |
| A comparison of a column with constants tests the column in place, through casts that only multiply | That copy, for the commonest filter | One more path |
| A function of one column of strings or dates is computed on the first row that has each entry of its dictionary | Any kernel for dictionaries. An entry that no chosen row has cannot fail | A look-up for each row |
| `CASE`, `coalesce`, `AND` and `OR` pass on only the rows that are still open | Masks for errors | An `OR` of two cheap tests is slower than computing both |
| Pruning runs the same kernels on a row group's bounds, on NULL and on NaN | A second meaning of comparisons and casts | |

The other designs were not built, so these have no figures of their own.

## Against DuckDB

`BenchmarkAgainstDuckDB` in test/expressions: 3 million rows in memory, one thread, by turns, in ns a row. The ranges are of three runs (nine for DuckDB), on 32
cores with a load of 100 to 300, so only the ratios mean much. DuckDB's figures include the scan of its own table. Ours start from batches as the Parquet reader
makes them, dictionaries included, which favours us for `IN` and `CASE`.

| Expression | DuckDB 2.0.1 | First version | With `noinline` | Last |
|---|--:|--:|--:|--:|
| Q1's filter and longest sum | 7.8-10.7 | 11.4-15.9 | 11.5-14.6 | 11.9-16.6 |
| Q6 | 5.6-7.4 | 3.4-3.7 | 3.2-4.2 | 3.3-3.9 |
| `LIKE '%abc%de%'` | 42-48 | 27-28 | 20-31 | 25-31 |
| `IN`, strings | 17-21 | 3.0-4.6 | 3.4-4.5 | 2.7-4.5 |
| `IN`, numbers | 4.6-7.0 | 4.6-5.2 | 3.5-4.6 | 3.0-4.6 |
| `CASE` | 21-26 | 10.6-12.1 | 10.2-13.2 | 9.8-12.5 |
| `extract` | 3.2-5.4 | 5.1-6.9 | 4.3-6.4 | 4.2-5.2 |
| `OR` | 6.6-8.4 | 23-25 | **10.8-13.9** | 13.1-14.4 |
| `max(upper(substring()))` | 43-53 | 75-81 | **41-61** | 43-57 |
| [A sum of floats](sql-sums-of-floats.md) | 2.1-2.9 | 13.5-15.2 | 12.0-13.5 | **5.5-6.5** |

The profile showed calls of one-line functions in the inner loops. When Go inlines a function that returns a closure, it copies the closure, and inlines nothing
in the copy. So those functions are marked `noinline`. A shortcut for ASCII in `upper`, which we expected to be the fix, gained nothing measurable after that.

Q1 is still behind. Its filter passes nearly all rows, and then every column is gathered, most through a dictionary.

## What the generator found

It draws tables of 35 columns with extreme values, and compares each expression's type, and each row's value or error. The first version followed what we remembered
of DuckDB 1, and 93 of 3,750 differed from 2.0.0. In 2.0.1:

- `//` and `%` by zero fail. They gave NULL.
- A sum of decimals grows past 18 digits, and a product does not.
- A decimal becomes the nearest float, and `round(4.05::DOUBLE, 1)` is 4.0, since that double is below 4.05.
- Where no decimal holds both, `coalesce` rounds and a comparison fails. We rounded in both, which would have been a wrong answer.

The Go tests had DuckDB 2.0.0, and the Python tests 2.0.1. The two differ, for one in the type of a `TIMESTAMP_NS` plus an interval. Both now have 2.0.1.

The last run had new seeds (`-first-seed 5000 -seeds 400`). None of 40,000 expressions differed, and no row group was skipped wrongly. Of 10,000 aggregates, 2 differed,
both in the first way below.

## Known differences

- A sum of doubles does not overflow on its way. For 1.7e308, 1.7e308 and minus infinity we have minus infinity, and DuckDB has that or NaN, by the order.
- Whether a needless operand fails. DuckDB skips the second operand of `AND` in `WHERE` and not in `SELECT`, and its optimizer drops others. We always skip it.
  The test runs DuckDB without the optimizer, and lets such errors differ.
- These are refused: a quoted number or date in arithmetic, a cast between a string and a struct or a list, a difference of timestamps, `avg` of dates, an interval with a fraction.
- A string with a named time zone is a bad cast. A date with a space after it is a good `TIMESTAMP`, and is not in DuckDB.
- A `HUGEINT` of 39 digits fails when it is put in a column, which is a `DECIMAL(38,0)`.

## An independent review

`IN` compiled its value again for each item that is no constant, and an item that is NULL twice. Sixteen lists within each other did not finish in 40 s. Now each operand is compiled once, and the value
is computed once for a row.

Of 425 expressions and casts written by hand, none gave another value than DuckDB's. A zone after the minutes, as in `2024-01-02T10:00Z`, was a bad cast, and `2024-01-02T` a good one;
both now follow DuckDB. These are still bad casts only here: `1-1-1`, `nan(1)`, `-epoch`, and an offset after a space. `'-1e-5'::UTINYINT` is 0, and fails there.
