# Partitioned output

Output by chromosome took 24 jobs. A rank must now write any number of partitions within its memory, and its files must still count all together or not at all.

## Memory

A Parquet writer for each partition, as DuckDB has, holds a row group and a page of every column for each, and an upload holds a part of up to 48 MiB. For 24 partitions and
two matchers that is 2 GB. Sorting a rank's rows by partition first, as Spark does, needs a disk. Neither was built.

Each matcher has one encoder instead, which serves one partition at a time. A batch that is all of one partition goes straight to it, so a sorted table is never copied, and
a flat output is the case of no partition columns. Other rows wait unencoded, and when their room is full the partition with the most is encoded. A finished row group goes to its partition's open file.
When open files hold too much, the fullest are ended. So too little memory gives smaller files, [up to a limit](bugs/many-partitions-kill-workers.md): 3 million rows in 1,500 partitions on two workers are
3,000 files with 2 GiB each, and 23,777 with 128 MiB. No file holds a descriptor between writes.

## Time

These are medians of three runs of `bench/run --shrink 10 --flags '--link-rate 150mbit' partitioned`: 10 million rows on 8 workers, bound by their links, on a shared machine.

| Input | Flat | By chromosome | Ratio |
|---|---|---|---|
| Sorted by chromosome | 5.75 s | 6.11 s | 1.06 |
| In no order | 9.73 s | 12.08 s | 1.24 |

At full size and 625 Mbit/s (`bench/run partitioned`, a9b1498, three runs), sorted took 9.0 to 10.6 s against 9.4 to 10.3 flat, which is 0.89 to 1.02 run by run. Unsorted took 1.31 to 1.41 times as long.

A sorted table's partition is sent off as soon as the next begins, or its last part would wait for the end of the round. At first that made 46 files where 27 would do: the rows
on either side of a boundary were still waiting when the next partition's were written. Rows in no order cost more, since they are copied once more, a partner's rows no longer lie together
(the output is a sixth larger), and a file that is smaller than a part is sent only at the end.

## All files or none

A rank that leaves its rows discards its file. With many files, some are durable by then, and committing each as it ended would have written those rows twice. So a file can be *finished* without being committed.

A job destroys the uploads of earlier jobs in its location, but not those of a job in a directory below it. `chrom=1/part-...` could now be either, and 24 jobs, one for each such directory, is just
what people did before. So a partitioned file's name says how deep it lies.

## Seals

A partitioned output once had one [seal](seals.md), at its end. It now follows the rule of a flat one: a seal names a prefix of every file, and comes when that is cheap.
That is when half of the open files have a part's bytes. The others are ended, so a seal never adds more files than parts. A table that is sorted by partition has one or two files open, and is sealed about as often as a flat output.
Rows in no order among 24 partitions would need 60 MiB for a seal, and 24 writes, so many ranks do without. Ending every file at each wave was not built: it multiplies the files by the waves.

Our first version sealed nothing on S3: an upload that does not expect seals sends each part when it is full, and so never holds enough for one. The first two open files now do.
8M sorted rows in 11 partitions, on six workers at 24 Mbit/s, then had 33 seals for 6. Two deaths half way cost 6.5 s, where they had cost 8.7, but a clean run took 30.1 s for 28.4.
These are single runs on a busy machine, so **no gain is shown.** With seals the dealer can tell a pace, and deals some last morsels: there were 20 to 27 files for 16.

## Values

Only strings, integers, dates and booleans can be in a path, since readers disagree on how to spell the rest. Characters are escaped as in Hive. A string that equals the name of the default partition fails the job:
escaped or not, pyarrow and Polars read it as NULL.

## What an independent review found

- `--overwrite` removed the job's own input if that was one partition of the earlier output. The check asked only whether the output lay inside an
  input. Such a job is now refused.
- An empty string has no spelling that all readers take. Spark refuses `a=`, and writes the default partition itself, which comes back as NULL.
  So the job fails with a sentence.

## An output inside another

A job with `--out OUT/x=1` added its files to a finished output in `OUT`, whose readers took them for a partition. Only `verify` noticed. A location that
ends in `name=value` directories is now refused if one above them holds a job's claim. That costs one listing for each such directory, and nothing otherwise.
Refusing all such locations would need no request, but one output for each night in a table of the user's own is a fair use.
