# A table is its committed files, or it is refused

**Problem.** An independent review got six wrong answers with status 0, and `verify` agreed where it was asked. A second join read a job's output that had lost a file, and one
whose job had died while publishing (half or twice the rows). Databricks' uncommitted files, a compacted Hive table, Iceberg's data kept apart from its metadata, and
`a.parquet._COPYING_` each doubled rows. The reader knew four logs by their directories, and took everything else at its listing.

**Rule.** One table of layouts says how each is known: by a log, by a file's name, or by a name and a footer together. Finding such a file refuses the job, and naming it does not.
Lockstep and Databricks are different, since their tables are meant to be read as plain ones. Their records are read, and must agree with the files. `verify` has the same rule in code of its own.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| How to find a `_SUCCESS` | A job's file says in its name how far down it lies. The listing shows the locations that have no file left | Asking in every directory above the root: a request for each, for every table, and none for a list of files |
| When to read it | While the footers are read. A plain table makes no new request, and a whole output makes one | After the listing, which adds a round trip to the start of each job in a chain |
| How much must be there | The whole location, even if one file is read | Only what the glob matches. A list made by `ls` or pyarrow after the loss would pass |
| A Parquet file that `_SUCCESS` lacks | Refuse | Skip it: two outputs copied into one directory would give half the rows. Read it: an old job's would double them |
| Files without `_SUCCESS` and `_lockstep/` | A plain table | Refusing by the name alone, which refuses every `cp out/*.parquet` |
| Is it the listed file? | Its size, and the rows in its footer | The hash, which takes every byte, while a join may read one column |
| Databricks | Read the markers, and refuse only a dead file | Refusing all that has markers: it leaves them in every plain table. Skipping dead files: we know the protocol from descriptions only |
| A copy's temporary file | Refuse | Skip it, as Spark does: if the final name is not there yet, the table silently lacks those rows |
| Marks of Iceberg, Hudi and delta-rs | They always count | Only where the log may not be looked for, as before. That needed a record of each barred directory, and missed a log kept elsewhere |
| A log that may not be looked for | Refuse if the root ends in `name=value` | Any `name=value` in the path: `tenant=x/sales` is a usual plain table with access limited to the tenant |

Names are matched narrowly, since plain tables resemble them. `delta_20240101_20240102` has eight digits where Hive pads to seven, `b.parquet.20240101` has no letter where the AWS CLI's
suffix nearly always has, and Hive's own `000000_0_copy_1` is live. `a (1).parquet` is read: a browser gives that name to a different download too.

## What we got wrong at first

- A listing is older than the `_SUCCESS` that is read after it. A job that finishes in between has all its files in place, and the table still lacks some. So a listed file that the search should have found, and did not, refuses it.
- An unfinished location cannot be refused whenever it lies under a glob's root: it may be the job's own output. It counts only if the glob would match a file of it.
- An output that was converted to Delta keeps its `_SUCCESS`, and loses files lawfully. A `_delta_log` there overrules it. Iceberg's `add_files` leaves no such sign, so once it has deleted a file, `_SUCCESS` and `_lockstep/` must be removed.

**Cost.** Files copied out of an Iceberg, Hudi or delta-rs table under their own names must be listed. The names of Databricks, Hive, Paimon, DuckLake, Trino, Snowflake and the copying
tools are from our knowledge of them: none of those was run. Outputs of b816a44 and 767092a9, plain and partitioned, were read whole, and refused with a file or `_SUCCESS` removed.

## An independent review

It got five more wrong answers with status 0.

| Found | Now |
|---|---|
| `nights/*/p=0/*.parquet` left out a night that had published no `p=0` yet, since only an unpartitioned name was tried against the glob | An unfinished location counts if the glob names it, and goes on with what may be partitions. The job's own location is set aside by name. Another job's counts even if it will not be partitioned, which only its arguments would show |
| A Spark job that died between its tasks' commits gave a part of its rows | `_temporary/` with no `_SUCCESS` refuses. Beside a `_SUCCESS` it is skipped, as it may be a stale attempt's: a failed append cannot be told from that |
| A file that a Databricks overwrite had removed was read if another engine had named it | The markers count for every file of their directory. A published source of the protocol confirmed the rest, `_committed_vacuum` too |
| Impala does not pad its `delta_1_1` and `base_2` | They count together with its files' names, `..._data.0.parq`, which are from our knowledge |
| A Python program that opened a declared output by itself read it with a file gone | That refuses the job. Other refusals still wait for `r.read` |

A stored boolean, float or timestamp also won over a path that said otherwise, where DuckDB takes the path's. Booleans and floats are now compared by the statistics, and any other column that is stored
as integers must have one value in the file. A timestamp's one value is not compared, since a path does not say its zone. The refusal now comes only if the job reads the column.

**What held.** Copied, renamed, linked, nested, empty and mixed outputs. For a minute, on a directory and on versitygw, 363 joins read a partitioned output while it was overwritten again and again,
by its name, its parent and two globs: 254 were right, and the others were refused or failed.

## Later changes

Four of these choices proved wrong. The records are now [read with the listing](bugs/rerun-passes-over-an-unfinished-night.md), [`_temporary/` always refuses](bugs/failed-spark-append-is-read.md),
[`a (1).parquet` is compared with `a.parquet`](bugs/copy-of-a-file-doubles-rows.md), and [a timestamp with its path](bugs/stored-timestamp-wins-over-its-path.md).
