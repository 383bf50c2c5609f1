# Uneven and faulty jobs

These jobs were once many times slower than their clean twins. They were timed at ab697024, with [work by the piece](work-by-the-piece.md) and [the store as a route](the-store-as-a-route.md).

**Method.** `bench/run` has no case for them. Each is a `lockstep join --recheck never` in the lab, against a small S3 server in memory that answers at once and enforces the least part of 5 MiB.
The jobs ran side by side on a machine of 32 AMD EPYC cores, each with its store on four cores of its own. A turn is a clean run and then the hard one, and all turns have the same tables and the same seed for faults.
Seconds are the whole command's. Every finished output equalled DuckDB's. All runs are given.

Unless a row says otherwise, 3M x 450,000 narrow rows are joined on 16 workers of 1 GiB at 16 Mbit/s.

| Setting | Clean, s | Seconds | Median of the turns' ratios | Goal |
|---|---|---|--:|---|
| A worker dies silently every second | 12.8, 12.0, 12.3 | 28.4, 28.4, 34.5 | 2.36 | 2.5: met, but one turn had 2.81 |
| Twelve workers have 4 Mbit/s and four have 40. In the clean run all have 13 | 15.2, 14.7, 14.9 | 34.5, 36.0, 33.3 | 2.27 | 1.5: **missed** |
| One key gives 30M of 31M output rows, and its 6,000 of the 1.5M left rows lie together. In the clean run they are spread | 12.1, 10.8, 10.6 | 15.7, 16.1, 16.2 | 1.49 | 1.5: met, but one turn had 1.53 |
| Each table is one row group | 12.4, 12.5, 12.3 | 28.5, 28.2, 29.1 | 2.30 | 2.5: met |
| All gateways are symmetric, and the relays have a fiftieth of the workers' links. 2M rows at 32 Mbit/s | 5.2, 4.9, 4.7 | 6.1, 6.0, 5.9 | 1.23 | 1.6: met |
| Two of 32 gateways are cones, and the rest symmetric. Workers have 512 MiB | 9.2, 7.9, 7.6 | 8.3, 9.2, 9.1 | 1.16 | 1.5: met |
| Half way, two halves lose each other and the relays for good | 12.8, 12.2, 12.1 | 14.7, 16.4, 15.1 | 1.25 | 3: met |
| Lives of 10 s, with 1.67M x 250,000 wide rows in row groups of 20,480, on 8 workers at 8 Mbit/s | 48.3, 45.3 | Failed after 111.7 and 111.4 | | 3: **missed** |

- **Slow workers still cost more than they give.** The four fast ones alone took 15.7, 16.3 and 15.1 s, under half of the time with the twelve slow ones' help.
- **The job with short lives fails,** saying that its workers spend most of their lives on starting and loading. Both runs replaced 96 workers and read 771 MB. There was no time for a third turn.
  Its row groups were too large for a life. [It now takes 1.9 times the clean run](parts-that-fit-a-life.md#large-row-groups).
- **One row group is read three times over:** 347 to 349 MB, against 115 to 123 with small ones.

## The first four again

These are of 7639881d, with [slow links spared](slow-links.md) and [the newer estimates](who-is-late.md), by the same method. Two jobs at a time shared four cores.

| Setting | Clean, s | Seconds | Median of the turns' ratios | Goal |
|---|---|---|--:|---|
| A worker dies silently every second | 12.3, 12.4, 12.2 | 28.6, 31.4, 28.4 | 2.33 | 2.5: met, but one turn had 2.54 |
| Twelve slow links | 15.1, 15.0, 15.2 | 17.2, 16.8, 17.5 | 1.14 | 1.5: met |
| The hot key | 9.9, 9.7, 10.2 | 13.6, 13.3, 12.5 | 1.37 | 1.5: met |
| One row group | 12.1, 12.4, 12.3 | 27.8, 26.7, 27.8 | 2.26 | 2.5: met |

Single runs of other sizes and moments, at about that commit:

| Setting | Times the clean run |
|---|--:|
| Deaths, with three times the rows and the links | 2.18 |
| Deaths, with five seeds | 2.2 to 2.7 |
| Deaths from 0.5 s on, before any bucket is saved | **2.7** |
| Twelve slow links, with three times the rows and the links | 1.31 |
| Twelve links become slow after 2 s | 1.47 |
| Eight links have a tenth of the others' rate | **1.53** |
