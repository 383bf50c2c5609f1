# A query against Spark and Daft

**Problem.** On many machines we had compared only one join, which writes as much as it reads. That says little of a query
whose joins follow each other, and whose result is small.

**The query** is [query.sql](../bench/rivals/cluster/query.sql): three joins and two groupings. It was written before any engine was timed, and has not changed.
Three tables are equally large and sorted by position. The fourth has 3 rows to their 20, and the calls' keys to it are Zipf-distributed.
The panel has the calls' seed, and so nearly all of their sites. TPC-H would be better known, but its generator would have to be carried to the machines and its files uploaded.

**Size.** A rehearsal had 48 million calls, on three network namespaces of one overloaded machine, two of them working. Its wall times mean little.

| Engine | Wall, s | CPU-s |
|---|---|---|
| Lockstep | 14.9 | 64, of whole workers |
| Daft | 25.8 | not measured |
| Spark, hash joins | 39.5 and 50.7 | 164, of tasks alone |
| Spark, merge joins | 33.8 | 163, of tasks alone |

With the join's 6 million rows for each worker, Spark's tasks would need only 10 s on 16 machines of 8 cores, and its fixed costs would weigh too much.
So the query has twice that: 768 million calls, and about 42 GB in all, which take about 1,500 CPU-seconds to generate.

**Fairness.** The rivals are started and warmed up, on a tenth of each table, outside the time. Lockstep's time includes starting its workers.
Spark keeps the hash joins that it has for the join; `--flags join=merge` tries the other kind. Daft plans the query itself. Neither was tuned further for it.

**Checking.** `lockstep verify` knows only joins. So pyarrow reads each result and hashes its sorted rows, and a run is verified once another engine has the same hash.
All aggregates are whole numbers, so there is no tolerance. In the rehearsal the three engines and DuckDB gave the same 164,292 rows.

## TPC-H

**The question, written before the machines were borrowed.** On one machine we take more CPU than DuckDB for TPC-H. How do its 13 queries that we have stand against Spark and Daft, when rows must cross a network? Four working machines are the fewest on which three quarters of a shuffle do.
