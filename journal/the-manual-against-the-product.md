# The manual against the product

**Problem.** No test runs the lines in the documents, and nobody had run those of 0.1.0 against today's code. Ten known issues had no test, and the slow scripts of the others run only by hand.

## What 0.1.0's documents say

One script ran about 50 commands from 0.1.0's README, documents, examples and `--help`, with each version. Tables were smaller than the documents say. It compared the exit statuses, a hash of each output's rows, its types, and the names in the report, the events and the metrics.
We also compared every command's flags, the template's parameters, and all exported names of the public Go packages with their types.

| Difference | In the changelog |
|---|---|
| Repeating a program's command without a run id is refused | It was |
| `Program.Outdated`, `WorkerMemory`, and three more methods of `store.Upload` | They were |
| A module that imports `join` does not build until `go mod tidy` | **It was not** |
| `Args.Unreadable` has gone, and `Marks.StirredSince` has another result. Only `go doc` had them | **They were not** |

Every output was the same, and no flag, field or event that those runs showed has gone. The daemons and the standby ran on loopback, with today's version only. Commands that need Lambda, Slurm, Airflow or several machines were not run, and only their flags were compared.

The README's commands ran on a fresh clone, all but `make test`, which is CI. So did the examples of today's pages on SQL and text. The wheel ran a join, a printed query and `deploy` in a new environment, with no Go on the `PATH`.

## Known issues

Seconds are of single runs on two busy cores.

| Had no test | Now |
|---|---|
| Many sums after a resume with less memory | A script: 25 MB written against 2 |
| A `CUBE` with a variance; a subquery's long list | A script each: 11 to 13 CPU-seconds against DuckDB's 0.2, and 4 to 6 against 0.1 |
| A round that waits for a slow link | A script: 2.9 and 3.0 s |
| Links that differ by four times | A script: 1.5 times. At 8 to 32 Mbit/s it showed nothing, since two cores were the limit |
| A shuffle under deaths | A script: 4.9 and 5.0 times |
| A command whose old release is pruned, which the list had taken for tested | A script |
| A fault on the grid; symmetric gateways; rounds of a minute | Missed figures, which stand in [the benchmarks](../docs/benchmarks.md). A script for the last read 112 MB for 105, which shows too little, and was dropped |
| A takeover among 4,000 | Still none. It needs many machines |

**Three of the five older slow scripts no longer showed their bug,** for three different reasons. One bug [has gone](bugs/late-rows-pass-the-filter-kill-workers.md). One [had changed](bugs/queued-data-starves-the-control-connection.md), since the store is a route.
And the frozen standby heard of the stop in three runs of four, with 0.1.0 too, probably through a connection that it had already made. It is now frozen before the job begins.
A fourth, of short lives with little CPU, took 1.4 to 2.0 times as long, and now calls 1.5 a bug.

## The older cases

These scripts of earlier reviews are not in this repository. Five Go tests were moved to their packages, and one was given a run id. All six hold.

Two had waited for a leftover round. Each now has one job whose buckets are dealt, and one that is saved with an open pass and resumed with other memory. Both hold.
To leave a pass open, one rank must have no worker, and the other must freeze between a deal and its seal.
The case of memory fails if the step does not begin again. The case of ties was not seen to fail: it passes even if the open pass is resized.
