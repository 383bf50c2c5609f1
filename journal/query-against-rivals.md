# A query against Spark and Daft

**Problem.** On many machines we had compared only one join, which writes as much as it reads. That says little of a query
whose joins follow each other, and whose result is small.

**The query** is [query.sql](../bench/rivals/cluster/query.sql): three joins and two groupings. It was written before any engine was timed, and has not changed.
Three tables are equally large and sorted by position. The fourth has 3 rows to their 20, and the calls' keys to it are Zipf-distributed.
The panel has the calls' seed, and so nearly all of their sites. [TPC-H](#tpc-h) came later.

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

`bench/machines tpch tpch-spark tpch-daft` at ad848ac8, at scale 50, which is 18 GB. Five virtual machines of 8 cores also ran the store. Lockstep had 16 workers, and started them for each query.
The rivals had one session, in which all queries first ran untimed on a hundredth of the rows. Spark got no hints, and was told to prefer hash joins and to broadcast up to 100 MB. Nothing was tuned after a timing.

| Query, s | Lockstep, first and last | Spark 4.3 | Daft 0.7 |
|---|--:|--:|--:|
| 1 | 2.6, 3.0 | 22.9 | 9.1 |
| 3 | 5.3, 7.1 | 17.5 | 13.3 |
| 4 | 3.5, 5.7 | 9.6 | 7.7 |
| 5 | 7.2, 8.5 | 19.8 | 24.8 |
| 6 | 2.8, 3.0 | 3.8 | Failed |
| 7 | 9.4, 10.2 | 12.1 | 11.4 |
| 8 | 6.7, 8.0 | 26.5 | 33.3 |
| 9 | 12.2, 15.9 | 31.9 | 44.5 |
| 10 | 5.2, 6.8 | 21.5 | 13.6 |
| 12 | 2.6, 5.0 | 14.4 | 13.6 |
| 13 | 4.2, 6.4 | 15.6 | 12.9 |
| 14 | 3.0, 4.4 | 13.5 | 5.0 |
| 18 | 5.6, 7.9 | 38.6 | 17.6 |
| All | 70, 92 | 248 | 207 without query 6 |
| Plain TCP before, MB/s a machine | 300, 174 | 332 | 125 |

The mean of our two turns is 0.34 of Spark's time in the geometric mean, and 0.41 of Daft's. Daft may have met a slower network. The rivals ran once, since a second turn would have been paid for by the main job's runs.
All answers that were given agree, with fractions compared to four places and ten digits.

**The worst are 6 and 7,** at 0.8 of Spark. Query 7 reads 7.9 GB, exchanges 63 MB and takes 44 CPU-seconds of 32 cores, so it waits for the store: four machines need 6.6 s for those bytes at 300 MB/s.

**What Daft needed.** It refuses the string views that `tpchgen-cli` names in a footer, so that entry is hidden from all engines. It cannot type the decimal arithmetic of queries 1, 8, 9 and 14, so there it gets floats.
Query 6 failed in one of its tasks, though it had passed on the small tables. We kept too little of the error to say why.
