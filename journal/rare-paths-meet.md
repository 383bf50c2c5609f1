# Making the rare paths meet

[Two](bugs/lost-flags-are-told-other-keys.md) [wrong answers](bugs/remade-ties-are-sorted-twice.md) survived thousands of drawn runs. Each needed one of the planner's special paths and one way to recover at once.
The drawn tables were too small or too even for those paths, and nothing said so. `test/pairs` forces each path, draws faults, and counts what really ran.

## How

A seed picks a path and a kind of step, and gets tables and settings that should lead there. The rest is drawn: join or SQL, plan, filters, a condition, the type of key, files, buffers, memory, ranks, grid or store.
Faults are drawn for each round, and know nothing of the path. A rank comes late, dies, is closed or loses an object. A round is planned again. The job is stopped, and resumed with other ranks and memory.
The coordinator and the workers are the real ones, in one process.

DuckDB judges the rows, a sort's order and limit, a lookup's order, and the counts of rows without a partner. A right answer still fails if a check began a step again, or a step failed or was not deterministic.

A pair counts if both ran **in the same try at one step** of a job that was exact. Most are seen in the plans that workers run, their reports and the events. Three show in none of those, so the code notes them with package `rare`.

| Command | Runs | Fails if |
|---|---|---|
| `make test` | 63 jobs, one for each row of the table | A job fails or is wrong. Which recoveries run depends on timing, so none is demanded |
| `make pairs` | 630 from new seeds, and then more for the rows that have a gap | That, or a possible pair never ran |

Both fail if a pair runs that is called impossible.

## Options

| For | Option | Verdict |
|---|---|---|
| Forcing a path | Switches or lower thresholds in the planner | Not built. They would be hooks in the product, and could make plans that no job gets |
| | Tables of the real size and shape | Taken. The largest has 2.2 million narrow rows, for early grouping |
| | A rank's report that it had no room | Taken for mirroring and the fall back to a shuffle, and for half of the spills. One rank's word is all that the planner goes by, and this way it comes in any round |
| Counting | What a job was aimed at | No. In the first 630 jobs, 125 missed their aim, among them 54 of the 60 for copied chunks. Only the probes showed that |
| | Both in one job | No. A query's fault is usually in another step than its special path |

## What is impossible

| | Why |
|---|---|
| Spreading, mirroring, heavy keys or the fall back, in a step that groups or sorts | They belong to a step's join by buckets. A step has one set of its own, and here that holds the groups or the sorted rows. Those have no grids: groups are combined first, and ties are dealt evenly |
| Sifting there | It comes just before a join by buckets, whose rows are spooled before they are grouped or sorted |
| Copied chunks there | Such a step writes from its buckets, and only a scan has stored chunks |
| A telling there | It restores match flags, which only a join by buckets has |
| Early grouping with a full, semi or anti join, or a sort | The optimizer groups early only below an inner, left or right join. A sort is a step of its own |
| Sifting with a full join | It drops the probe rows without a partner, which that must give |
| Segments without a window, or a window with a join's paths | A window is a step of its own, and the rows of a join or an `unnest` are spooled before it |
| A telling with an inner join that is sifted or grouped early | Both are only in SQL, where an inner join keeps no flags. A join that does is the only one in its step that asks other ranks, and never in a step that groups |

A full join can be broadcast after all, if it has a condition, since it then becomes two joins. A broadcast alone has nothing to copy, tell or make again, so most of those jobs have a second join in the same step.

## What it found

No bug. About 3,000 jobs ran while it was written, on a machine with up to ten times as much work as cores, and none was wrong, failed or hung through a fault of the engine.
Its own mistakes were all of coverage. Row groups were too small to be copied. Faults were used up before a spilled join reached its parts. A full join with a broadcast never shared a step with buckets.

It does find the two old bugs when `make mutants` puts them back, from seed 0 and with all paths drawn alike. Both jobs recovered.

| Bug | After about | Shown as |
|---|--:|---|
| Flags are told another morsel's keys | 200 jobs | "a morsel has told other keys than it had asked for" |
| Batches end by the worker's memory | 160 jobs | "a morsel has given some buckets other pieces than were counted" |

We knew both when we shaped the tables. The second did not show in the first 33 jobs with slabs. Jobs are now stopped more often while they recover, and resumed more often with other memory.
Eight more mutants lose, add or change one flag, key or row at a time. Each fails the 63 jobs, and none of those commits wrong rows.

It has at most 9 workers, no NAT and no S3, and it does not kill the coordinator or partition the output. The fault runs have those.

## The table

The exact jobs in which each pair ran, of 870 from seed 10000. All 432 possible pairs did. That took 13 minutes, and 40 of CPU time.

| Path | Step | second copy | leftover round | telling | remade morsel | rollback | new plan | resume on other sizes |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| spreading, [since deleted](even-writing.md#why-it-was-deleted) | inner | 7 | 7 | 5 | 8 | 6 | 5 | 7 |
| spreading | left | 6 | 5 | 3 | 6 | 4 | 6 | 4 |
| spreading | right | 2 | 7 | 6 | 6 | 6 | 5 | 8 |
| spreading | full | 8 | 8 | 6 | 8 | 6 | 8 | 9 |
| spreading | semi | 6 | 5 | 3 | 5 | 1 | 3 | 6 |
| spreading | anti | 4 | 4 | 3 | 4 | 4 | 5 | 6 |
| early grouping | inner | 4 | 7 | - | 8 | 8 | 5 | 7 |
| early grouping | left | 1 | 2 | 1 | 2 | 2 | 3 | 3 |
| early grouping | right | 1 | 5 | 2 | 5 | 1 | 2 | 3 |
| early grouping | groups | 20 | 32 | - | 36 | 23 | 27 | 30 |
| sifting | inner | 4 | 5 | - | 4 | 2 | 2 | 4 |
| sifting | left | 4 | 8 | 4 | 7 | 5 | 5 | 5 |
| sifting | right | 7 | 14 | 3 | 15 | 3 | 10 | 13 |
| sifting | semi | 7 | 5 | 1 | 8 | 1 | 4 | 4 |
| sifting | anti | 3 | 5 | 1 | 5 | 3 | 6 | 7 |
| mirroring | inner | 5 | 5 | 5 | 6 | 3 | 6 | 7 |
| mirroring | left | 5 | 7 | 1 | 7 | 5 | 6 | 5 |
| mirroring | right | 3 | 6 | 4 | 7 | 2 | 8 | 8 |
| mirroring | full | 6 | 9 | 5 | 6 | 2 | 5 | 8 |
| mirroring | semi | 3 | 6 | 4 | 5 | 7 | 8 | 5 |
| mirroring | anti | 5 | 7 | 6 | 6 | 2 | 5 | 4 |
| slabs | inner | 6 | 11 | 1 | 11 | 8 | 6 | 10 |
| slabs | left | 5 | 9 | 2 | 7 | 6 | 5 | 8 |
| slabs | right | 21 | 33 | 2 | 35 | 19 | 26 | 32 |
| slabs | full | 5 | 11 | 5 | 11 | 8 | 9 | 9 |
| slabs | semi | 6 | 10 | 3 | 7 | 3 | 7 | 6 |
| slabs | anti | 5 | 10 | 1 | 8 | 2 | 6 | 10 |
| slabs | groups | 7 | 10 | - | 13 | 10 | 8 | 12 |
| slabs | sorts | 5 | 7 | - | 9 | 1 | 5 | 5 |
| copied chunks | inner | 3 | 3 | 2 | 3 | 2 | 1 | 3 |
| copied chunks | left | 4 | 5 | 5 | 4 | 4 | 5 | 4 |
| copied chunks | right | 6 | 9 | 6 | 5 | 6 | 5 | 7 |
| copied chunks | full | 1 | 1 | 1 | 2 | 1 | 3 | 1 |
| copied chunks | semi | 5 | 6 | 5 | 5 | 5 | 5 | 3 |
| copied chunks | anti | 2 | 3 | 1 | 3 | 1 | 2 | 2 |
| heavy keys | inner | 6 | 7 | 1 | 7 | 5 | 6 | 5 |
| heavy keys | left | 2 | 3 | 1 | 1 | 2 | 3 | 3 |
| heavy keys | right | 3 | 5 | 4 | 3 | 2 | 5 | 5 |
| heavy keys | full | 20 | 21 | 5 | 19 | 13 | 20 | 20 |
| heavy keys | semi | 10 | 11 | 6 | 11 | 9 | 10 | 11 |
| heavy keys | anti | 6 | 7 | 3 | 7 | 5 | 10 | 8 |
| broadcast | inner | 14 | 49 | 3 | 21 | 20 | 34 | 43 |
| broadcast | left | 9 | 34 | 5 | 16 | 14 | 18 | 25 |
| broadcast | right | 11 | 39 | 5 | 19 | 7 | 27 | 29 |
| broadcast | full | 3 | 17 | 2 | 4 | 2 | 15 | 17 |
| broadcast | semi | 11 | 28 | 2 | 12 | 6 | 17 | 21 |
| broadcast | anti | 9 | 41 | 2 | 12 | 6 | 33 | 41 |
| broadcast | groups | 8 | 15 | - | 16 | 13 | 11 | 14 |
| broadcast | sorts | 5 | 6 | - | 5 | 2 | 6 | 2 |
| spill | inner | 7 | 10 | 6 | 10 | 2 | 11 | 6 |
| spill | left | 4 | 12 | 6 | 10 | 1 | 6 | 4 |
| spill | right | 25 | 36 | 11 | 45 | 2 | 35 | 32 |
| spill | full | 17 | 27 | 12 | 34 | 2 | 20 | 21 |
| spill | semi | 9 | 13 | 9 | 15 | 2 | 15 | 9 |
| spill | anti | 10 | 15 | 4 | 20 | 1 | 11 | 11 |
| spill | groups | 20 | 26 | - | 27 | 11 | 27 | 26 |
| spill | sorts | 6 | 9 | - | 9 | 5 | 10 | 8 |
| fall back to a shuffle | inner | 5 | 9 | 7 | 9 | 6 | 8 | 8 |
| fall back to a shuffle | left | 9 | 16 | 11 | 11 | 5 | 8 | 11 |
| fall back to a shuffle | right | 8 | 20 | 16 | 12 | 10 | 12 | 13 |
| fall back to a shuffle | full | 12 | 19 | 16 | 13 | 9 | 8 | 14 |
| fall back to a shuffle | semi | 8 | 17 | 16 | 13 | 8 | 11 | 11 |
| fall back to a shuffle | anti | 7 | 11 | 12 | 8 | 5 | 8 | 7 |
