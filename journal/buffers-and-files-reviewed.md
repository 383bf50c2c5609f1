# An independent review of reused buffers, many files and small workers

Single runs, on a loaded machine.

## Wide tables had lost memory

A shuffle of 5,000 columns killed workers of 80 MiB, though it was within the limit, and had peaked at 63 MiB at 767092a9. With 6,130 at 96 MiB it was the same. At 64 MiB a new limit of 2,560 columns hid this:
it refused 2,990, which had worked. Heap profiles showed 53 MB against 35. Schemas took 12 MB against 5, since a worker parsed one for each operator.

Equal schemas are now parsed once, and get no spare room. With strings, 3,005 columns peak at 58 to 59 MiB of 64, against 58 at 767092a9, so the limit is 3,011.

**What failed.** Letting `op.Choose` return its source when all columns are chosen would save 4 MB more. It gave extra rows in one chain of lookups in seven, since a joiner writes to the result.

**Left.** Footers that need 13 MiB are refused on workers of 64 MiB, and such a join with a tiny table had worked. The changelog says so.

## Two fixes to SQL

- A correlated `IN` whose value may fail was quick under a hot key, unless it had a further inequality. The index then went by that and one half of the equality, and 300,000 rows were stopped after 25 s. With the equality's bounds first they take 0.5 s.
- `JSON` is now part of a type. It lasts until a value meets another string. The result is then `VARCHAR`.

## What held

- **Reused memory.** One build overwrote every buffer that was put back or fresh, and lent all dictionaries of numbers. The tests of queries, joins and operators passed with it. So did 22 written queries and four joins against DuckDB,
  on pyarrow's files with a dictionary in every column, and keys of several integers with NULLs, mixed signs and extreme values.
- **Listings.** Three tables of 12,000 files were each read exactly, from versitygw and from a directory. Their names had spaces, `+`, `%`, `&`, emoji, and folders such as `a` beside `a-b`.
- **Too many files.** A full join by 2,500 partitions that turned to sorting on the way had each row once.
