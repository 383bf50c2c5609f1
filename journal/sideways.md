# A small table's keys rule out row groups of a large one

**Problem.** A table of facts is often sorted or partitioned by a key, such as a day or a chromosome, and filtered only through a join: `d_year = 2001`, or a list of genes.
We read all of it. In TPC-DS at scale 5, query 39 took 5.8 CPU-seconds and DuckDB 0.3, since DuckDB passes the range of a hash table's keys to the scan.

| Where the keys could be learnt | Verdict |
|---|---|
| In each worker, from its broadcast | It has begun to download by then, and the shares of a sorted table would be all or nothing. Not built |
| In the planner, from the spool of a first step | It would serve any input, but costs a round that small tables do not need. Not built |
| **In the planner's survey, which reads about as many rows for its sample anyway** | No round, no download, even shares, and better estimates. It serves only a scan of up to 131,072 rows |

**Which rows may be dropped** is the question that pushing a filter down already answers, and the optimizer already pushed a hint that each key `IS NOT NULL`.
That hint now names the other key too. Wherever it arrives at a scan, through groupings, unions and other joins, any condition on that key would have been right.
The other key must be a scan's column or a cast of one, since `coalesce` of a padded row could have a value that the table lacks.

The survey reads the small table's keys and filter, and prunes by `IN` of up to 4,096 values. The list is exact, so `d_moy = 1` over many years prunes too, where one range would not.
No row is tested by it, and it never reaches a worker. All small tables are read before any table is narrowed, so that two cannot narrow each other.
Two uses of a `WITH` table that look alike may now read different row groups, so the comparison that [shares them](cpu-of-queries.md#a-fourth-look) includes these lists.

| CPU-seconds at scale 5 on 8 workers, one run each, of which about 0.85 start the job | 15 | 21 | 37 | 39 | 40 | 72 |
|---|--:|--:|--:|--:|--:|--:|
| Without | 1.97 | 1.66 | 1.82 | 7.25 | 1.55 | 7.56 |
| With | 1.19 | 1.20 | 1.31 | 2.78 | 1.50 | 6.44 |

TPC-H gains nothing, since its large tables are sorted only by the order's key. Text is left out as a source, because nothing says that a first reading has had all its rows.
The first version pruned a table twice, and panicked: `Table.Prune` goes by the places of row groups in a footer.
