# A table's schema decides its columns

**The problem.** A list could name a table's columns, but the files still decided what they were, by name. The Python package opened every file, and refused the
table wherever names would give another answer than the owner's reader: [tables-from-python](tables-from-python.md). An independent review found 67 of 189 public
Delta tables refused. An `UPDATE` with a change feed was enough, or one file from Spark beside one from delta-rs. Planning 50,000 files took 46 s on a busy machine, 34 s of it in Python.

## Options

| Option | Verdict |
|---|---|
| Python reads the footers, and gives each line its renames | Not built. It keeps the 34 s, and a list that grows with files times columns |
| The coordinator gives each file its renames in the plan | Not built. Workers would need no rule, but every file of a mapped table has renames, which then need an encoding |
| The mapping as a part of `columnar.Schema` | Not built. Spools and outputs derive their schemas from that, and must not inherit it |
| Cut each file's schema down, and let `Unite` do the rest | Not built. A struct may have lost every member that a file has, and one is still needed to show where it is NULL |
| **The list and the plan carry the schema once, and whoever opens a file renames its fields** | Chosen |

`Declared.Rename` keeps a file's leaves and levels, and changes only names, so the reader and the conversion by name work as before. A field that was dropped gets a name that matches nothing.
`verify` does the same with code of its own. A dataset keeps the older list, since Arrow has far more types than these two formats.

## Rules

- **A value comes from the file, else from its line, else from the default.** That is Iceberg's rule. Delta's partition values count whatever a file holds, so those columns are declared with no stored name.
- **A partition value is spelled as Parquet stores it.** The libraries have parsed it already. Two more parsers of timestamps could only disagree with them.
- **But not an Iceberg partition of doubles.** pyiceberg 0.12.0 decodes a manifest's doubles as floats: -1e-7 came back as -1.0000000116860974e-07. A file that lacks such a column is refused.
- **INT96 always becomes microseconds,** not only beside another writer's files. Otherwise the output's type would change with a compaction, and pyarrow would wrap the year 9999. Spark's mark of a legacy calendar moves with it.
- **A writer's metadata is dropped for a column whose type has changed,** or on which the files disagree. Spark goes by that metadata alone, and would look for members by their old names.
- **A column that does not fit refuses only a job that reads it,** as in a directory.

## Public tables

These are the test tables of delta-rs, delta-kernel-rs and duckdb-iceberg. Each that deltalake 1.8.0 (through DataFusion) or pyiceberg 0.12.0 reads was read by `SELECT *`, and left-joined on its first column that can be a key.
Types and rows of both outputs were compared with the library's, and the join was verified. Two more Iceberg tables point at a remote store, and were left out.

| From | Tables | The library reads | Joined | Only `SELECT *`, for want of a key | Refused | Misread |
|---|---|---|---|---|---|---|
| delta-rs | 69 | 51 | 49 | 2 | 0 | 0 |
| delta-kernel-rs | 166 | 137 | 135 | 2 | 0 | 0 |
| duckdb-iceberg | 103 | 50 | 46 | 0 | 4 | 0 |

One of the four has a struct where its schema has a map, on purpose. In three, a file lacks a member of a struct that has a default or a partition value. A conversion has constants only for whole columns, and we left it so.

The first run misread two, before any of this was merged. pyiceberg's `MappedField` has a length, so a mapping without members was false, and files without field ids were read as NULLs.
`verify` agreed, since it is given the same list: only a comparison with the library can find such a mistake. The other was a table whose intervals got the null type.

## Planning 50,000 files

`bench/delta_planning.py` times a whole call from a new process, with a filter that rules out every file. This is on 32 quiet cores and a local disk, four runs of each in turn.

| | Directory | Delta |
|---|---|---|
| No footers in Python | 4.3 to 5.2 s | 9.3 to 10.6 s |
| And the changes below | 4.2 to 4.7 s | 4.8 to 5.5 s |

We had guessed that the footers were all of the difference. The rest was found on a busy machine, so these parts are only rough:

| Cost | Change |
|---|---|
| 1.8 s to see whether each line's search could reach the output | A line of such a list is one file, and searches nowhere |
| 1.7 s to import pyarrow, and pandas through it | The log is read with arro3, which deltalake has loaded anyway |
| 0.6 s, under the profiler, to escape partition values | A cache |
| 0.5 s to make paths absolute, with an `lstat` for each | None for a path that is absolute |

It was not timed on S3, where a directory with under 256 listed files costs one more request for each.

## An independent review

**Unsigned integers were refused.** Twenty-five Arrow types went through pyiceberg's `append` and `add_files`, `write_deltalake` and `convert_to_deltalake`. All but the third
declare a `uint32` or `uint64` as signed, and leave it unsigned in the file. Taking the bytes as they are would turn a large value negative, and statistics may be missing.
So each value is cast, and one that is too large fails the job. Every other type that a library accepted gave its values.

**Drawn tables held.** 298 Iceberg tables had columns and members renamed, swapped, moved, dropped, added again and widened between appends, and most had position deletes.
Seven queries on each, with filters, members, counts and an outer join, gave what DuckDB did on pyiceberg's rows. So did a filtered full join of 99 of them. pyiceberg could not read two more.

Three things were left:

- An Iceberg table with columns `a` and `A` is refused if a file has only one. Conversions match names regardless of case, and will not guess.
- An empty string as a Delta partition is NULL, as the protocol says and deltalake's list of files has it. Its DataFusion reader gives the empty string.
- A join of such a table that 767092a9 finished had another list, so it is another job. Its output and status open, but `verify` expects microseconds where it has INT96.
  Finished joins of a file, a directory, a glob and three kinds of list are reported as finished, and verified.
