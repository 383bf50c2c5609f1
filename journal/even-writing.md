# Even writing where matches cluster

**This was built, and then [deleted](#why-it-was-deleted)** by the commit "Delete even writing". Release 0.1.0 has it.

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

## Why it was deleted

It took 344 lines, and a second numbering of rows (`PlaceSpan`) in every package that handles a morsel. Taking one numbering for the other [caused a wrong answer](bugs/lost-flags-are-told-other-keys.md).
We had guessed that it would pay where each worker's own link is the limit, so that was timed before it went.

`alleles`, with 12 million sorted calls (55 MB) and parts of a catalogue of 3 million (37 MB), by lookup on 16 workers in the lab, with an S3 server. The two builds took turns, on 4 cores of a busy machine.

| The catalogue has | Link | Seconds with it | Without | Workers' CPU, with and without | Busiest rank's rows over the mean, with and without |
|---|--:|---|---|---|---|
| The first two thirds | 10 Mbit/s | 18.9, 17.6, 17.9 | 16.5, 17.5, 18.4 | 19.2 s, 15.0 | 1.23, 1.55 |
| Two files of 24 | 10 Mbit/s | 16.7, 14.1, 15.7 | 13.5, 15.6, 14.0 | 14.8, 12.4 | 2.26, 6.11 |
| The first two thirds | 625 Mbit/s | 4.2, 3.3, 3.3 | 2.8, 2.7, 3.7 | 8.6, 7.8 | 1.02, 1.55 |
| Two files of 24 | 625 Mbit/s | 2.8, 2.8, 2.7 | 1.7, 2.3, 2.3 | 6.9, 5.8 | 1.13, 12.4 |

The last two columns are medians. It did even the writing, but its median time was 0.4 to 1.7 s longer in each case, and it took 10 to 28% more CPU. On the slow link, all jobs with it and half of those without had more than one round.

This is its own case, and a kind one for the plain plan: the output is only 38 MB, or 4. A join whose clustered matches are wide, so that uploads take most of its time, was not timed, and may be slower without it.
Dealing out work while a round runs would serve that, and needs no second numbering.
