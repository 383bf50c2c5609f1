# Statistics are used only from writers that are known to get them right

## The problem

A filter returned 0 of 50,000 rows, with status 0, from a file that Polars 1.44 had written with its defaults. The footer's count of NULLs was false, and we believed it.
DuckDB loses the same rows, so our comparisons with it could not show this. We had a list of three known mistakes, and believed everything else.

## What writers really write

Each writer below copied one table: 500,000 rows, 30 types in up to six arrangements each, with several pages in a chunk and the extremes in different pages.
Every chunk's statistics were then compared with its values, as pyarrow 27 read them.

| Writer | False | Footer's name |
|---|---|---|
| Polars 0.17.15, 0.19.12 | Bounds of strings, unsigned integers and floats. A report has false bounds of integers in 0.16 (pola-rs/polars#7842) | `Arrow2 - …` |
| Polars 0.19.19 | Those three kinds of bounds, and counts of NULLs among strings | `Polars` |
| Polars 0.20.31 | Bounds of unsigned integers, and of strings without a dictionary | `Polars` |
| Polars 1.0.0, 1.20.0, 1.31.0, 1.36.1 | Bounds of strings without a dictionary, of floats if a page has a NaN, and after 1.0 of wide decimals | `Polars` |
| Polars 1.44.2 | Counts of NULLs in most types, and bounds of floats and wide decimals | `Polars` |
| Polars 2.0.0 | Bounds of floats if a page has a NaN | with its version |
| Polars 2.1.0, 2.2.0 | Nothing | with its version |
| DuckDB 0.7.1, 0.9.2 | Counts of NULLs, which add up from one row group to the next | `DuckDB` |
| DuckDB 0.10.3, 1.0.0 | Nothing, but they cannot be told from those | `DuckDB` |
| DuckDB 1.1.3, 1.2.2, 1.3.2, 1.4.1, 1.5.6, 2.0.1 | Nothing | with its version |
| pyarrow 10.0.1 | Bounds and counts of dictionary arrays | with its version |
| pyarrow 11.0.0, 12.0.1, 17.0.0, 27.0.0 | Nothing | with its version |
| fastparquet 2026.11.0 | Bounds of categoricals | with its version |
| parquet-mr 1.17 in Spark, arrow-rs 48, DataFusion 56, delta-rs 1.8, ClickHouse 26.12 | Nothing | with its version |

Every Polars before 2.1 also miscounts NULLs below a list. So does Arrow C++ for some lists of structs, by a report (apache/arrow#51097). Such a count is therefore never used. The histogram of levels is, where there is one.

These were judged by their reports alone:

- parquet-mr ordered bytes wrongly and mishandled NaN before 1.10 (PARQUET-686, PARQUET-1246), and reused buffers before 1.8 (PARQUET-251).
- arrow-rs ordered strings by their length, and let a NaN spoil the bounds, in 2021 (apache/arrow-rs#641, #255). It still orders decimals of variable length wrongly (#11073), and we use those from no writer. 48 is only the oldest that we ran.
- ClickHouse compared decimals as unsigned until 25.8 (ClickHouse/ClickHouse#83754).
- Arrow's Go writer has false bounds for a uint16 (apache/arrow#38616), cuDF had false counts (NVIDIA/cudf#9221), and hyparquet false decimals (hyparam/hyparquet-writer#38). None of them is on the list.
- We found no report against the footers of Trino, Impala or the other parquet-go, and did not run them. They are not on the list either.

## The options

| Option | Verdict |
|---|---|
| Add the new mistakes to the list of mistakes | The reports that we began with named four. The table above has more that none of them named, such as Polars' strings and Polars 2.0's floats |
| Only check a footer against itself | A false statistic is often plausible: a count of no NULLs, or a least value that is too great but below the greatest |
| Trust nothing from a writer that has one mistake | Polars 1 is common, and a filter for one chromosome would read its whole table |
| **List what each writer gets right, and check the footer against itself** | Chosen. An unknown writer costs time and never a row |

`parquet/trust.go` is the only place that decides. We expected the writer's name to be enough. It is not for Polars' strings: `chr1` and `chr10` compared equal in dictionaries up to 0.20.3, and in other chunks up to 1.36 at least.
0.20.4 is also the first release whose footer states the columns' orders, so that tells them apart. We ran 0.20.3 to 0.20.7, 0.20.10, 0.20.13, 0.20.16 and seven later releases to see it.

## Each use

| Use | Takes |
|---|---|
| Skipping row groups; whether old dates need a calendar; whether pandas needs a nullable dtype, or would round an integer | Only what the gate admits |
| A column that is all NULL takes the other files' type and meaning | Any writer's word, if every row group counts only NULLs and has no bounds. No writer above says that falsely. The column is read all the same, and a value that the table's type cannot hold fails the job. Without this, tables of older writers that have an empty column would be refused |
| A path that contradicts a stored column | Any writer's word raises the suspicion, and the column is then read. That also ended a false refusal: Polars 1.20 and DuckDB 1.4 give an enum the bounds of all its categories, which are true but wide |
| Estimates of sizes and of order | Anything, since they decide no row |
| Page indexes' bounds, bloom filters, claims of a sort order | Nothing. They are not read |
| Our outputs' statistics | Nothing. They are computed from the rows, for copied chunks too, and always were |
| `verify` | Nothing for rows: it skips none. It follows the same two rules for types and paths, in its own code |

## Later releases, and rows that are read

At first every release after a sound one was trusted. Polars 1.44 shows why not: it broke counts that 1.36 had right. [The list now ends at the last release tested, and rows are audited](bugs/later-releases-statistics-are-trusted.md).

## To add a writer

Give `testdata/writers/write.py` in `internal/data/parquet` a function for it, and put its file there. Raise `newestTested` for a later release. `TestWhatIsTrustedOfRealWritersIsTrue` compares all that the gate admits with the rows, and lists what must still be admitted.
That small table has the arrangements that showed most of the mistakes above, but it is no proof: read the writer's bug reports too.
