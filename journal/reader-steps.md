# A reader's steps, when a value is rare and long

## The problem

A reader moves all columns on together, in steps that keep a batch near its size. For a page of dictionary indexes it assumed the
longest entry in every row. One allele of 80 kB among short ones therefore cut every step, in every column, to a few rows.
After each step it measured the whole batch again, which for a dictionary vector reads every index.

## Options

- **The page's average length**, as for plain pages. There the page's own size limits the error. A page of indexes has no such limit: it may
  begin with 8,000 copies of a 1 MB entry.
- **Measuring only the step.** That ends the quadratic cost, but a wide table would still go a row or two at a time.
- **Looking ahead** at the levels and indexes, and adding up their entries' lengths. This won, together with measuring only the step. It decodes
  them twice, so it is done only where the worst case would cut a step to under a quarter. The levels matter: without them, a column of NULLs
  with a rare long value would keep the cliff.

DELTA_BYTE_ARRAY had the same fault. The page's size limits its suffixes, so they now count by their average. Prefixes still count by the
longest, so two long neighbours with a common start still shorten the steps in their page.

## Figures

`go test ./internal/parquet -bench RareLong`: one row in 5,000 has 80 kB. Nanoseconds a row, the median of three runs on a busy machine.

| The column is | With 1 other column: before | after | With 20: before | after |
|---|---|---|---|---|
| A dictionary | 185 | 6.6 | 2,868 | 21 |
| A dictionary, and NULL in the other rows | 198 | 7.2 | 2,710 | 18 |
| A list, with a dictionary | 16 | 13 | 579 | 28 |
| DELTA_BYTE_ARRAY | 26 | 22 | 307 | 44 |
| Plain, whose steps did not change | 11 | 8.8 | 65 | 38 |

Whole joins of 10M x 1M rows on 8 workers, in CPU-seconds, the median of three:

| | Before | After | DuckDB |
|---|---|---|---|
| Such a column as payload | 83.4 | 5.0 | 2.8 |
| A key of four columns, with rare insertions of 75 kB | 114.1 | 7.2 | 3.7 |

Columns have since come to [share a step's room](cliffs.md).
