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
| A telling with an inner join that is sifted or grouped early | Both are only in SQL, where an inner join keeps no flags. A join that does is the only one in its step that asks other ranks, and never in a step that groups |

A full join can be broadcast after all, if it has a condition, since it then becomes two joins. A broadcast alone has nothing to copy, tell or make again, so most of those jobs have a second join in the same step.
