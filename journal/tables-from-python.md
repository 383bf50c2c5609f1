# Tables from Python: what is refused, and why

**The problem.** People keep tables in Delta and Iceberg, or open them as pyarrow datasets. The command reads Parquet
files by their columns' names, and the obvious package gives it the live files and their partition values in an `@FILE`.
That gives wrong answers with no error, because each of the three keeps a schema apart from its files:

| The table | Its files, read by name |
|---|---|
| Has a partition column of strings, `"12"` and `"13"` | Make it one of integers. So do 32-bit integers become 64-bit ones, and booleans strings |
| Has its partition columns anywhere among the others | Put them last |
| Gained a column since the last write | Lack the column |
| Widened `int` to `long` since the last write | Keep the narrow type |
| Renamed or dropped a column since the last write | Have the old column. The command notices a rename only when two files disagree |
| Swapped two columns' names | Have the right names and types, and each other's values |

The first three are ordinary, so refusing them would refuse most partitioned tables.

## Options

These were weighed, and only the last was built.

| Option | Against it |
|---|---|
| Have Python rewrite what the files cannot show | One machine would read and write the whole table |
| A type on each partition value | Settles the first row of the table above, and no other |
| An empty Parquet file with the table's schema, among the files | It can say any type. But it has to lie where a standby coordinator can read it, and keep its name and version, or the job does not resume |
| That file, encoded into the list | Nobody can read or write such a list by hand, and `verify` would have to trust it |
| **A first line in the list, with the columns in order and a type where the files do not show one** | Only flat types can be stated |

The line is part of the job like the list's other lines, so a change of schema makes another job. Someone with Spark and no Python can
write it. The join and `verify` each parse it with code of their own, and each refuses a value that the type cannot hold.

The package reads every footer, which the coordinator then does again. The logs would be quicker, but they do not say
under which schema a file was written, and a table that once renamed a column and has been rewritten since is sound.

## What is refused

The rule: the package declares what adds NULLs, widens an integer or changes the order. Whatever else would take a
reader's work on rows or values is refused.

- **Deletion vectors and delete files** remove rows from live files. A Delta table that only has the feature turned on, as
  many have by default, is read.
- **Renames and column mapping.** Iceberg's field ids are compared with the names in every distinct footer.
- **Dropped columns** could be left out. But to the command they look like a column that a dataset's schema missed because it
  was taken from the first file, and no column is left out silently.
- **Defaults** would be a constant in some files and stored in others, which a list cannot say. Delta's defaults are written into the files, and need nothing.
- **Other changes of type**, such as `float` to `double`, would need a conversion in the reader.
- **Partition values that are timestamps, decimals or floats**, since writers disagree on their spelling and their zone.
- **Unknown Delta reader features**, since a reader that ignores one may be wrong.
- **A dataset's filter or choice of row groups**, which the command would ignore, and **a dataset on another S3 server**, where
  the same name may be another file.

## A wrong guess

We expected swapped names always to be refused. For files that were added without field ids they are not, and need not be: pyiceberg
moves its name mapping along with the names, so it too reads such a file by name. The test now compares with what pyiceberg
reads there. The check goes through the table's mapping, so it should also refuse a table whose writer kept the old one; no test has such a writer.

## What is not tried

The tests' tables are written by deltalake and pyiceberg. Those write no deletion vectors, column mapping or delete
files here, so the tests put such entries into the logs themselves. No table written by Spark or a warehouse has been tried through the package.

**Since then,** a Delta or Iceberg table is read by [its own schema](declared-schema.md). The refusals for columns and partitions above hold only for a dataset.
