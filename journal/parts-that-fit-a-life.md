# Parts that fit a life

**Problem.** Every generation of workers loads its partitions again. Smaller rounds shrink the rows but not that, so once loading nears a life the job crawls or fails.

**Choice.** The planner compares two estimates: the rest of the join with one loading for each life, and all of it again in spilled parts that each load in 15% of a life.
It divides the join if staying whole takes 1.5 times as long, or 3 times for a sorted table, since spilling loses the order. It asks at three moments:

| When | Loading is |
|---|---|
| A step begins | The cost function's |
| A probe round is saved | The median rank's, so that one slow link decides nothing |
| A probe round has outlasted its workers three times, and loading should take over 15% of a life | A whole life |

We did not put a limit for time into the flow's `Room`. That also bounds groups and single rows, which cannot be divided, and a job would then have been refused for memory that it has.

## What it gains by itself

1.67M x 250,000 wide rows on 8 workers at 8 Mbit/s, with lives of 10 s. A clean run takes 45 s. These are single runs on a very busy machine, and the answers equal DuckDB's.

| Row groups of | Whole | In parts |
|---|---|---|
| 4,096 rows | 199 s, and 1,152 MB read | **114 s,** and 380 MB read |
| 20,480 rows | Fails after 62 s, or does not end | Not ended after 160 s |

**With the large row groups it is the spilling that sticks.** One has 7.8 MB, which takes 7.5 s of a life to read, and each of its columns is one page. A round that begins near its end reads all of it for a few rows.
Only one pass can get through it, with rows becoming durable as they are read. A spool sends nothing before it has 5 MiB, and counts only at its end, so it would need small objects with a seal each.

Of the 114 s, spilling took 46, where the links need 19: each round downloads, then uploads, and then waits for new workers.
