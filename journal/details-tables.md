# Tables in detail

This is how things stood at 835bd5d0, in more detail than the manual keeps. [tables.md](../docs/tables.md) says what is true now.

## Files

| `--left` or `--right` | Means |
|---|---|
| A directory or `s3://bucket/prefix` | Everything below it, at any depth. Spark's `s3a://` means `s3://`, wherever the command takes a URL |
| One file | That file, whatever its name |
| A glob, with `*`, `**`, `?`, `[a-z]` or `{a,b}` | The files that match, and everything below a directory that matches. Its root is the last directory before the first wildcard. A name that exists is not taken for a glob, nor is the working directory's |
| `@FILE` | A local file with one of the above on each line, then any partition values as tab-separated `name=value`. Relative paths start at the current directory. The lines are part of the job, and the file's name is not |

Below a root, a name that begins with a dot is skipped, and so is one that begins with `_` and has no `=`.
Every other file is judged by its content. One with a valid footer is read. One without refuses the job if it
ends in `.parquet`, `.parq` or `.pq`, in any case, or begins or ends with Parquet's magic number. The rest are skipped.
A file that is reached twice, by one name or through a symbolic link, refuses the job.

The summary says how many files were read and names the first that were skipped. In the report, `notes.inputs` has the
counts, and `notes.skipped` has up to 1,000 names for each table, with the reasons. A hidden directory is one name.

A `--report` or `--events` that names a Parquet file, an `@FILE` or another file that the command was given is refused, and that file is left as it was.

The output may not become a part of an input. A job is refused at once where that can be foreseen. If it depends on the names that the
files get, as it can with a glob, the job fails after the round that writes a file which the input would not skip, and publishes nothing.

A job reads every file's footer before its first round, and S3 allows 5,500 reads a second. So 200,000 files take at least 36 s to plan, while the workers wait, and as long again to read.
The coordinator needs nearly 3 KB for a file of eight columns and one row group, and 60 bytes more for each further column in each row group. A file of up to 128 KiB is read in one request. [The journal](many-files.md) has the figures.

## Committed files

A table is its committed files, or it is refused.

**A job's output** is held against its `_SUCCESS`, however it is reached: as a directory, one partition, one file, a glob, a list, a link, or a directory above it.
Another job's unfinished location counts if a glob could match a file of it, partitioned or not.
It is refused if `_SUCCESS` is missing or damaged, if any file that it lists is gone or has another size, if a file that is read has another number of rows, or if a Parquet file is found
there that it does not list. Hashes are not compared: `lockstep verify` does that for the job that wrote the output. Files with neither `_SUCCESS` nor `_lockstep/` beside them are copies, and a plain table.

**Other layouts** keep dead or half-written files beside the live ones. A directory or a glob that finds such files is refused. A file that is named itself is read.

| Layout | Is known by |
|---|---|
| Delta | `_delta_log/` in, below or above the directory, or a file that delta-rs wrote |
| Iceberg | `metadata/*.metadata.json`, or a file with field ids and a name as Iceberg's libraries, Trino or Snowflake give it |
| Hudi | `.hoodie/`, or a file with `_hoodie_commit_time` and Hudi's kind of name |
| A Spark stream's output | `_spark_metadata/` |
| A Spark or Hadoop job that has not finished | Files in `_temporary/` |
| Paimon | `snapshot/snapshot-N`, or `bucket-N/data-UUID-N.parquet` |
| Transactional Hive or Impala | Directories such as `base_0000002` and `delta_0000001_0000001`, or `delta_1_1/..._data.0.parq` |
| DuckLake | `ducklake-UUID.parquet` |
| Databricks | `_started_ID` and `_committed_ID`. Only a file that they show to be uncommitted or removed refuses the table |
| A copy, unfinished or left over | A Parquet file whose name ends in `._COPYING_`, `.tmp`, `.part`, `.partial`, `.gstmp`, `.crdownload`, `.bak`, `~` or the like, or in `.parquet.` and eight random hexadecimal digits, or that extends the name of a `.parquet` file beside it |

Give a Delta or Iceberg table to the [Python package](../docs/python.md), or list the live files in an `@FILE` that [declares the columns](../docs/tables.md#declared-columns), since Iceberg's paths are not partition values.
A list cannot apply deletion vectors or delete files, so compact such a table first.

A root that ends in `name=value` is refused if the job may not look for a log in the directories above it, up to the first that is no partition. Further up, access may end.
Files with none of these marks cannot be told from a plain table's if their log is elsewhere or out of sight, as when Spark's files were copied out of a Delta table.

## Columns

The columns are those of all files, in order of first appearance with the files sorted by URL. Names are compared
without regard to the case of ASCII letters, and need not be UTF-8. So `Δ` and `δ` are two columns, as in DuckDB, and Spark reads a table or an output
that has both only with `spark.sql.caseSensitive`. A name in a flag may be in any case, if that leaves one column. The members of structs are united in the same way, also inside lists and maps.
DuckDB writes a NULL array of a fixed size in a form that the format forbids. In a file that DuckDB wrote, it is read as a NULL, and the output has an ordinary one.

| Files differ in | The table has |
|---|---|
| Whether they have a column, or allow NULL in it | NULL where it is missing |
| An integer's width or sign | The narrowest type that holds both. No type holds an unsigned 64-bit integer and a signed one |
| A decimal's digits, or how it is stored | The decimal that holds both, of up to 38 digits |
| Float and double, or a time's unit | The double, or the finer unit. A time that is too far from 1970 for it fails the job |
| The type of a column that is of the null type in one, or all NULL by its statistics | The others' type |
| The type of a value inside a nested column, which is all NULL by its statistics | The type that holds both, if there is one and it is no finer timestamp. Otherwise the others' type |
| Field ids, as after Iceberg renamed a column | A refusal |
| How a variant is shredded, if only in the case of a name | A refusal |
| Anything else | A refusal that names the column and two files, if the job reads the column |

Statistics that count only NULLs decide types alone. If there is a value after all, it is read, or the job fails if the table's type cannot hold it.

Each directory called `name=value` below the root makes a **partition column**. These come last, in the order of
the first file's path, and can be keys. A column is of 64-bit integers or of dates if every value is one in its usual
spelling (`007` is not), and otherwise of strings. `%XX` is undone and `__HIVE_DEFAULT_PARTITION__` is NULL, in a
list too. So is `NULL`, as DuckDB 1.3 writes it, if every other value is an integer or a date. Among strings it refuses
the job, unless a list declares the column: then it is the word. So is `%4EULL`: a value with an escape in it is never NULL. All files must have the same partition columns. One that is a key, and was not
declared with a type, takes the other table's if that is a string, a boolean, a date or a signed integer and holds its values. A filter still sees its own type.

A list or a glob picks files out of a table, so the `name=value` directories that a listed path or a glob's root ends in
count too: `v/chrom=chr21/*.parquet` has `chrom`. A line's own value replaces the path's for that column. A list that
declares its columns takes none from the paths on its lines. One plain directory or file is a table's root, as in Spark:
`v/chrom=chr21` has no `chrom`, and the summary says so.

If every file stores the column as well, as Polars has them do, it keeps the files' type, place and values. A job that
reads the column is then refused if a file's statistics contradict its path: by another string, signed integer, date, boolean or float, or by two values of any type that is stored as integers, such as timestamps. If only
some files store it, the partition takes its place, as in Spark and DuckDB.

## Metadata

Writers say in a footer what Parquet's types cannot. The output's footers say the same of the output's columns,
under their new names and with their new widths. Inputs that contradict each other are refused.

| Writer | Carried over | Refused |
|---|---|---|
| Spark | The `LEGACY` calendar and its time zone; intervals, variants, collations and user-defined types; `void`, and the digits of a time or timestamp, if all files state them | Two calendars or zones, in one table or between the two. A column whose statistics show no date before 1582-10-15, or no timestamp before 1900, suits any. A key with a collation. An output that has one of these types beside another writer's times, nanoseconds or half floats, or beside its variants or geometries unless Spark 4.3 wrote a column and knows them |
| pyarrow, Polars, pandas | The Arrow schema: durations, time zones, enums, dictionaries, arrays of a fixed size, extension types | A column that is a duration, enum or extension, or has a time zone, in one file and not the same in another. [Keys](../docs/join.md#keys) whose stored values mean different things |
| pandas | Dtypes such as `Int64` | A range index with a name, which no column holds. An ordered categorical |
| GeoParquet | Which columns are geometries, and their coordinate systems | Two systems for one column |

Four things change. A pandas index becomes an ordinary column. The index type of a categorical
grows to 32 bits, as row groups may have different categories, and one that is a required member of something nullable becomes its values.
pandas' metadata lists every date and timestamp with its zone, which fastparquet needs. And where an outer join, or another of the table's files, can leave a column NULL, integers
(NumPy's or Python's, in a categorical too) and NumPy's booleans become pandas' `Int64` and its like, which keep large values exact. There, too, pandas reads
intervals of integers as intervals of floats, as after its own `merge`: the files keep the integers, without the Arrow extension, and can be joined
with files that have it. Such a join is refused unless statistics show the bounds to be within 2^53, as floats would round them. Other metadata is dropped.

An ordered categorical is refused if the output would have it. Its order is written only in dictionary pages, which a join
does not keep. Leave the column out, or write it unordered. A Polars enum lists its values in the footer, and keeps its order.

## Reading the output

Name the files as `OUT/*.parquet`. pyarrow, pandas and Spark also take `OUT`, since they pass over `_SUCCESS` and `_lockstep/`, but Polars does not.

The output has delta-coded integers and dictionaries, in forms that fastparquet reads rightly too: no differences of over 28 bits, and
a dictionary for all of a column's strings or for none. `--plain-encoding` (`plain_encoding=True` in Python, `Args.PlainEncoding` in Go) writes plain pages
alone, for a reader that knows no others. The output is then larger. fastparquet reads a categorical as its values.

The tests on random schemas read every output with DuckDB, pyarrow, pandas and Polars.
`make interop` has Spark, pyarrow, pandas, Polars, deltalake and pyiceberg write tables, and read the joins back.
It also joins large random tables by both plans, and checks what those four readers make of the output and of its statistics.

## How `verify` finds a table

`lockstep verify` follows this page with code of its own. It opens every object that a URL reaches, hidden or not,
so a Parquet file that the join left out makes the output wrong, and the Parquet files that have hidden names
are counted in its summary. It checks names, Parquet types and values. A type may be as wide or fine as a file without values
declares it, as it is in the outputs of earlier versions. With `--rows-only` a decimal may have any storage. Of the footers' metadata it checks only that
the files and keys agree on what their stored values mean, that the output gives them no other meaning, such as another unit of a duration
(with `--rows-only`, the only Arrow extension that counts is pandas' period),
that a column with values keeps its meaning and a full join's key pandas' `Int64` and its like (not with `--rows-only`), and
that the output's bounds and counts of NULLs are true. A file in the output that `_SUCCESS` does not list makes it wrong,
unless its name is hidden and has no Parquet extension.
