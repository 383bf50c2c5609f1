# Even writing where matches cluster

## The problem

A lookup writes a row where it was read, and splits were even in bytes read. If a catalogue covers two thirds of sorted calls, a third of the ranks write nothing, and the rest 1.5 times the mean.

## Options

Only the last was built.

| | |
|---|---|
| Move the cuts, so that dense splits are shorter | To get under 1.15 there, the sparse third must go to 13% of the ranks, which then read 2.6 times the mean |
| Always give each rank a piece of each of 12 stripes | Needs no sample, but the main job would write 12 times the files |
| Have workers look up a sample | Works at any size, but takes another round, and a new kind of work |
| **Sort the rows into four classes by density, and give each rank an equal part of each** | Both reading and writing are even. The schedule is handed the rows in another order, and neither it nor the workers changed |

The eight windows of the pilot sample say whether to look closer. For the main job that reads nothing more. If both tables are sorted by the key, their samples meet only by chance, so the planner reads
the keys of the build row groups that overlap the windows. The closer look has 128 windows, and reads up to 17 million build keys. Rows between two windows take the denser one's class.

## Figures

12 million sorted calls and parts of a catalogue of 3 million, on 16 workers, in a directory. Every output of the new code was verified.

| The catalogue has | Busiest rank's rows over the mean, before | With 64 windows | With 128 | Files, before and after | Seconds before | After |
|---|--:|--:|--:|---|---|---|
| The first two thirds | 1.57 | 1.04 | 1.03 | 11, 16 | 2.5, 2.2, 1.7 | 2.9, 1.7, 2.5 |
| Ever fewer of the keys | 1.91 | 1.01 | 1.01 | 16, 64 | | |
| Two chromosomes in five, and a fifth of the rest | 1.84 | 1.15 | 1.06 | 16, 40 | 1.6, 2.3, 1.9 | 2.2, 2.0, 2.3 |
| Two chromosomes of 24 | 12.0 | 1.11 | 1.13 | 2, 15 | 2.0, 2.2, 1.3 | 2.5, 2.2, 1.8 |
| Two thirds of the keys, evenly | 1.05 | 1.05 | 1.05 | 16, 16 | 2.4, 2.7, 2.6 | 2.7, 2.7, 2.3 |
| (`nightly`, 8M x 1.2M rows) | 1.00 | 1.00 | 1.00 | 16, 16 | 4.9, 2.6, 3.7 | 4.5, 2.7, 2.9 |

**No gain in time was shown.** The runs were in turns, on 32 cores at a load of over 250, where an idle rank's core goes to other work. The medians of the clustered jobs are 0.2 to 0.3 s longer, probably
for the closer look. The gain should come where each worker's own link or core is the limit, and that was not measured.

## What it misses

A cluster that lies between the pilot's windows, which begin with row groups: so any in a table of one row group. Two sorted tables whose overlapping row groups have too many keys. An unsorted
build table so large that the two samples share only a few dozen keys.

## An independent review

Fourteen clustered joins matched DuckDB: every kind, partitioned inputs and outputs, filters, `--any-order` and guards. But two fault runs broke the checker's rule of coverage, although their rows were right.
It knew one range for each rank, and one numbering of a table's rows, while a lookup that turns into a shuffle now has two. It now goes by the rows' numbers in their files, which are what a worker reads.
