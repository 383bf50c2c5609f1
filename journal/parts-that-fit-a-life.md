# Parts that fit a life

**Problem.** Every generation of workers loads its partitions again. Smaller rounds shrink the rows but not that, so once loading nears a life the job crawls or fails.

**Choice.** The planner compares two estimates: the rest of the join with one loading for each life, and all of it again in spilled parts that each load in 15% of a life.
It divides the join if staying whole takes 1.5 times as long, or 3 times for a sorted table, since spilling loses the order. A shuffle has none to lose, and is divided if that is any quicker. It asks at three moments:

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

**With the large row groups it was the spilling that stuck.** One has 7.1 MB, and each of its columns is one page. A round that began near its end read all of it for a few rows.

## Large row groups

The same job with row groups of 20,480, which takes 43 to 45 s without deaths. Each line adds to the one before. These are single runs on four busy cores, against a small S3 server that enforces the least part, and all answers equal DuckDB's.

| | Recutting, s | Spilling, s | The parts, s | Job, s |
|---|--:|--:|--:|--:|
| Before | | 108 | | Not ended after 170 |
| [Sealed spools](spools.md#seals), and [recuts that fit a life](recut-chunks.md#row-groups-that-no-life-can-read) | 19 | 32 | 85 | 137 |
| A true size for the output, and parts that take one round each | 17 | 30 | 51 | 99 |
| Zstandard for spools, and rounds that the clock ends | 17 | 23 | 46 | 86 and **84**, or 1.9 times |

At half the size with lives of 5 s it took 55 s for 24.5, and at twice the size with lives of 20 s, 177 for 85.
Another clean run of that size had not ended after 170 s: its table happens to be nearly sorted, and three samples in ten put a lookup under the three times that its order is worth.

**The parts were slow because the estimate was wrong.** The narrow table is held here, and a wide probe row has several partners. The cost function counted its bytes for each, although a row group stores them once: 380 bytes a row for 57.
The pace made up for that with a factor, which then swung between 0.16 and 1.2 from build rounds to probe rounds. Some parts took four rounds, and others outlasted their workers and were done again. With the size mended the factor stays near 0.9.

**A part that takes one round is never loaded.** So the planner makes up to twice as many parts as loading calls for, if each then takes 60% of a life.

## Wide rows on 32 workers

`bench/run lives:all`, one run each. The clean run took 197 s beside the first, and 164 beside the last, on four cores that were fully busy.

| | Seconds | GB read, of 1.8 |
|---|--:|--:|
| Before | 511 | 8.1 |
| With recuts, but not divided | 483 | 7.7 |
| Divided, since the estimate of staying whole now has the build too | **342** | 4.1 |

That is 2.1 times the clean run, where 2 is the goal. Of the 342 s, recutting takes 48, spilling 88, six samples 16, the six parts 157, and the store's stall 25.
What stands in the way is that a wide row crosses a downlink four times: from its file, its recut, its spool and its maker. A clean run has two of those. [Spools by owner](spools.md#rows-in-the-order-of-their-owners) would spare the last, and cost more than that.
