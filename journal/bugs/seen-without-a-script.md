# Seen without a script

Independent tests and reviews found these costs, leftovers and misleading messages, which are open and have no test.

They were seen at 493d090c, and most have not been run again.

## Costs of joins and queries

- A `CASE` of 50 arms takes 12 times DuckDB's CPU, and one window partition of 20,000 rows nine times. A table that is given and not used is still planned.
- Build rows with a NULL key count for memory: an inner join with 90% of them spilled in 32 rounds. Dictionary columns are underestimated some 50 times.
- `--partition-by` with 4,000 unsorted values on 256 MiB discards a round, and takes 165,921 writes for 4,004 files. On 80 to 96 MiB, 23 partitions became up to 13,783 files.

## Python and programs

- `Answer.df()` raises for an infinite date.
- Python's `broadcast` of 400 MB kills a root of 1 GiB.

## Faults

- With lives of 10 s and a coordinator that is killed every 3 s, no round was saved in 90 s.
- With two ranks, one frozen and one killed, the dead one was replaced only after 10 s.
- A dealer that repeats its orders makes a job of 2 s take 17. 2,000 small gathers to a late root take 46 s through a directory.
- A panic in a `Plan` or a dealer ends the job only after 20 coordinators, and the report lacks it.
- A command whose reader has stopped ignores a first Ctrl-C for 15 s or more.

## Figures and messages

- The cost leaves out workers that wait for a paused coordinator. A warm sandbox reports an earlier job's `peak_rss_bytes`.
- A dry run ignores the work on a list's elements, and said 0.2 s for 24.
- `unmatched_rows` is `null` after a fault, and a query's count of a text table's rows is only an estimate.
- A failure from short lives, or from slow reads of the larger table, blames "loading the smaller table".
- A row that is too large after a spill names a scratch object. A refusal about a frame names a temporary file.
- `status` says that the same command resumes a killed job of 0.1.0, and that command is refused. A query without `--out` is told that it resumes. A night that failed on a bad cast is told to run the same command again.
- Of 545 failures on damaged gzip files, 120 did not say "damaged" or "cut short".

## Leftovers

These only take room. They come from the journal and from reading the code.

- A lost reply to the request that begins an upload can leave an empty twin of it on MinIO, which lists uploads only by their exact key.
- versitygw [keeps a part](../third-independent-check.md) that arrives while its upload is aborted.
- A killed worker leaves [its stand-in links](list-on-the-submitter-fails-a-program.md).
- A killed query's answer stays in its folder for seven days, unless that machine runs another query.
