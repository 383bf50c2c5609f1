# Tables in memory, and tables as text

**Problem.** A sample sheet or a BED file is text. The command called it corrupt, and the Python package raised `TypeError` for the frame that a user had read from it.
Writing it to a temporary file does not do: workers elsewhere cannot read that, and a job is known by its inputs' names, inodes and times, so it would never resume.

## Where the rows go

| Option | Why not |
|---|---|
| In the job's arguments | Every worker and the log would get all of it. Not built |
| Beside the output | A job may have no right to write there, and nobody would remove it. Not built |
| In the output location, for good | The columns that the job left out, such as patients' names, would stay with a result that is shared. Not built |
| There, uploaded by pyarrow | Python does not see the settings in `env_file`. Not built |
| **There, uploaded by the command, until the job has finished** | Chosen |

A file in `OUT/_lockstep/tables/` is named by its place in the table and its SHA-256, and has no version. So the same call stages it again, and finds its own job, finished or not.
A call that is interrupted, or cannot tell how its job has ended, leaves its files, since the job may go on. A failure, a refusal, a dry run and `verify` remove what they added. A job that finishes also removes what it found.

The table is cut at every 262,144th row whatever its batches are, so a reader's block size does not matter. The order of rows and pyarrow's version do: they make another job.

- A reader can be read only once. Given as both tables, it is written once. One that has no rows left is refused, or a repeated call with `overwrite` would replace a result with nothing.
- pandas exports an unnamed index, such as a filter leaves, as a column. That is dropped. A named one stays.
- pyarrow cannot write Polars' categories, which we learnt from the first test. They are cast.

## Who writes the files

At first every table went through its Arrow stream and pyarrow, with corrections by hand. An independent review found six bugs in those corrections, and a seventh in DuckDB's stream.
In each, the file that the table's own library writes gave the right output.

| Option | Verdict |
|---|---|
| One more correction for each | The next type would need another. Not built |
| One file from the library, as a user would write it | Its bytes can depend on batches and threads, so the same rows might not resume their job. Not built |
| Cut at the same rows as before, and let Polars and DuckDB write each piece | Built first. An independent test found [seven regressions](bugs/libraries-own-writers-lose-what-pyarrow-kept.md) |
| **Take each library's own types, and let pyarrow write them** | Chosen |

Polars converts its frame as it does for its files. pandas' own writer is pyarrow, whose metadata now stays. DuckDB writes the pieces only of a relation with a type that its stream loses, and those pieces have no checksums.
What is left by hand is the unnamed index, dtypes that are stale, dictionaries that pyarrow cannot merge or write, and DuckDB's integers of 128 bits.

## Text

The command reads no CSV: that would need a parser in the join and another in `verify`, and rules for guessing types. It prints one line for DuckDB, with `all_varchar`.
A guess could spoil `007`, `1E5` and a column of the allele `T`. We expected DuckDB's sniffer to skip a BED file's `track` and `#` lines. It failed on both, so `zgrep` removes them first,
unless the file is in a bucket. The tests run the line that is printed.

In an `@FILE`, spaces around a field are dropped, unless a local file has that very name. In an `--env-file`, a `#` after a space and outside quotes begins a comment.

## Time

Seconds for a whole call from Python with 4 workers, run in turn. The 32 cores had a load of 130 to 160 from other work, so only the last two rows show a difference that can be trusted.

| | 100,000 x 1,000 rows | 30M x 10M rows, 728 MB in memory |
|---|---|---|
| The right table in files | 0.22, 0.33, 0.27 | 3.1, 4.9, 12.4 |
| In memory | 0.20, 0.26, 0.24 | 9.1, 6.0, 14.9 |
| In a list with spaces, and settings with a comment | 0.20, 0.32, 0.26 | 11.7, 4.8, 9.7 |
| A CSV file of 28 kB or 285 MB, until the advice | 0.02, 0.03, 0.03 | 0.05, 0.05, 0.04 |
| Writing and hashing alone, one file at a time | under 0.01 | 5.3, 4.8, 4.8 |
| The same, eight at a time, as chosen | under 0.01 | 1.02, 0.95, 1.07 |

## An independent review

It joined about 45 odd frames and tables, and killed and repeated eight calls, to S3 and to a Delta table. Those resumed to the right rows.

| Found | Now |
|---|---|
| **A named index was lost with status 0** if its numbers were evenly spaced, as after `set_index` on 4, 5, 6. pandas makes that a range, and streams it only as metadata | A frame is converted with `preserve_index` |
| `pd.cut`'s bins were refused, and some of pandas' own errors were not `Refused` | The bins are decoded, and the errors wrapped |
| A dry run beside a join removed the files that both had staged, and 9 of 20 joins were refused | A call whose file is gone stages it again and goes on: 0 of 20. A lease for each call would need clocks, and a name for each would make another job |
| A failed job left the whole table, also inside a Delta table, where no later call looks | It removes what it added |
| `verify` called a CSV file cut short | It asks the join's code for the advice, once its own has failed |
| In an `--env-file`, `AWS_ENDPOINT_URL_S3 = ...` would have been ignored, and `/data/bob's # his` kept its comment | The first is refused, as UTF-16 is. The second loses it |

One thing stays. If Python is killed before the command has taken its files, they remain in a private folder of `TMPDIR`. A Polars column of type `Object` arrived as the addresses that Polars exports for it, and is now refused.
