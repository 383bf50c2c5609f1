# A query is a sequence of steps, and spilling makes more of them

**Problem.** The engine ran one shape: a table fills a set, another is looked up in it, and the set may be loaded afterwards. Second copies, leftover
rounds, changes of size and resumption were all built for that shape, and took most of the work. SQL needs trees of joins, groups and sorts.
A table beyond memory needs spilling, and so do groups and sorts. None of the handling of faults should be written twice.

## Options for queries

These were weighed on paper. Only the last was built.

| Option | For | Against |
|---|---|---|
| A scheduler for any graph of stages, with several exchanges in a round | Fewest rounds | A second maker of a later exchange must make the earlier one again, in the same order. Every rule of `schedule` gets a second version |
| Every exchange through the store, one object a rank | Simplest | A million reads for an exchange of 1,000 ranks: three minutes at S3's rate |
| Each exchange saved by its receiver, and loaded by the next round | No intermediate tables | Every row goes up twice. A morsel is then a bucket, so splits, prefetching and samples need second versions |
| **Steps of today's shape, with tables in the store between them** | One scheduler. A step is planned from true sizes | A round for each step, and steps that could overlap do not |

Two things keep the steps few. A small table is broadcast, which is a local operator. Large ones are filled first, and then
looked up in a chain by one scan. So four catalogues need no intermediate either way.

## Options for spilling

With a build table of B bytes, a probe table of P and an output of O, these are the bytes that go up, which is the busier way. Answers are left out.

| Option | Up | The main job (B 37, P 311, O 400) |
|---|---|--:|
| In memory | 2B + O | 474 |
| Shuffle both tables, and have the receivers spill | 2B + 2P + O | 1,096 |
| Operators spill the buckets that are denied, and askers the rows that need them | 2B + up to P + O | up to 785 |
| **Each rank writes its own rows in k parts, and k ordinary steps follow** | 3B + P + O | 822 |

The third saves most when a table only just fails to fit. But which buckets are spilled then depends on timing, a second server may
decide otherwise than the first, and each operator needs its own code. The fourth is a rewrite of the tree, the same for joins, groups and sorts, and no
operator knows of it. Its price is a cliff: a table that is a little too large is spilled whole, with the probe table.

## One key that does not fit

Hashing again cannot part a key's rows. A part that has 1.5 times its share is cut by rows instead, and each piece is joined with the
part's probe rows. Pairs, and build rows by themselves, simply add up. A probe row by itself does not, since it has a partner if any piece has one.
So those are a join of their own, in which each piece passes on only the rows that it has no partner for. That needs no flags for probe rows, and holds with any condition.

A sort's hot key needs none of this, because equal rows get different places. A group's hot key is combined before it is sent.
One limit stays: the partial rows of one group, one for each time that a combiner was full, must fit in a worker.

## How it is checked

`flow` does no I/O, so a model runs its steps on rows of integers, in a memory that it counts, and compares rows and counts with
those of the tree itself. Trees, tables and rooms are drawn, down to 12 rows a rank, and the estimates are wild on purpose. 40,000 seeds agree, and CI runs 3,000.
The first run failed at seed 129, on the limit above: a group had more partial rows than those 12. Trees with groups now get room for 60.

## On separate machines

**The question.** The lab's faults hit one worker, on one kernel. Do spools, kept sets and sorted steps stay exact when a whole machine's workers are cut off, paused or lose power together?
Five machines are enough to answer that.

They do. At 84e623be, one machine had the store and the coordinator, and four had 8 workers of 128 MiB at 200 Mbit/s. The tables had 6M and 4M rows. In 250 s,
one of the four at a time lost power nine times, was paused for 6 s seven times, and was cut off for 6 s five times. Every job succeeded at its first try, and had DuckDB's rows.

| Job | Seconds | Workers replaced |
|---|---|---|
| A left join, grouped and sorted, which spills. Its order was compared too. It takes 19.9 s without faults | 22.9, 25.9, 25.6, 38.7, 26.9 | 2, 4, 2, 10, 4 |
| A full join that spills | 13.9, 22.0, 21.1, 19.7, 21.2 | 0, 5, 2, 2, 2 |

## What every rank reads

Each rank writes its own file of a spool. A sort's samples are a spool that all read, so that was a million requests on 1,000 ranks. We had overlooked it.
Such rows now pass through one rank first, as a sort by a constant, which needs no new operator. On 140 workers a sort's reads fell from 20,309 to 989, for one more round. It took 2.7 s for 3.3, in one run each on a directory.
An independent review found that this could go on adding spools if that rank were denied room every time. It saw that only in the model, since the rows take at most a quarter of the room.
