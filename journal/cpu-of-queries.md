# The CPU of a query

TPC-H took 2.4 times DuckDB's CPU, although the [scans](selective-scans.md) alone were faster than DuckDB's. A count of 25 rows on 8 workers took 1.3 CPU-seconds,
as much as DuckDB needs for query 6. In a profile of all 13 queries, 29% was page faults and 7% the collector.

## What each change gains by itself

User seconds of the whole command, and a worker's mean peak memory. They are medians of three alternating runs, or of five to seven for the empty job, at scale 10 on 8 workers.
The 32 cores had a load of 70 to 350, and runs differ by a tenth, so compare only within a line. System time varied threefold with [how cold the memory was](cpu-profile.md), and is left out.

| Change | How we knew | Job | Before | After |
|---|---|---|---|---|
| The source is hashed without a copy, a large worker keeps its constants, and it collects later (measured together) | A quarter of the empty job was the collector, and a tenth those two | Query 6 | 2.08 | 1.73 |
| The collector's rule holds from the start of every process | Each of 15 collected before `main` | Empty | 0.49 | 0.36 |
| A dictionary of numbers that seldom repeat is copied from, so that its memory is used again; indexes are unpacked in place | Those dictionaries caused a quarter of the faults | Query 6 | 1.73, 120 MB | 1.67, 81 MB |
| | | Query 4 | 3.37 | 3.03 |
| It is lent to the batch instead, and only rows that pass are copied | That copy was now second to Snappy | Query 6 | 1.54 | 1.37 |
| | | Query 7 | 5.20 | 5.10 |
| A broadcast's bitmap is smaller and serves several integers; rows of one size have no list of places (together) | Hash tables of dense keys, and lists that grew by quarters | Query 4 | 3.03 | 2.55 |
| | | Query 5 | 5.15, 260 MB | 4.48, 193 MB |
| Such a bitmap takes the place of the Bloom filter | That was 8% | Query 9 | 11.4 (9.2 to 11.7) | 10.1 (8.9 to 11.3) |
| Tables of twice as many rows are broadcast | Most keys that were asked for had no partner | Query 9 | 10.1, 482 MB | 9.2, 306 MB |
| A combiner's table must pay more as it grows | Cache misses in its columns | alleles | 11.3, 447 MB | 10.6, 418 MB |
| Joins are ordered by rows times width | Customers' comments went through two exchanges | Query 10 | 7.4 | 4.8 |
| A small build side lowers a join's estimate | The wider rule for broadcasts had taken query 18 from 6.9 to 10.5: a spool that showed the true size was gone. We saw that only in the last full run | Query 18 | 11.8 | 7.9 |
| Reserved room is not cleared | 9% of a join was faults in the allocation itself | A join in which few rows match | 494 MB | 424 MB |
| A dictionary that was only merged into a batch has its memory used again, and so has a small page that expands greatly (together) | Each of a small row group's dictionaries took fresh memory | Seed 7114 | 14.8 | 13.9 |
| Booleans and one-bit levels are unpacked eight at a time | They were a tenth of a profile | Seed 7114 | 13.2 | 12.9: within the noise |
| Rows are routed without an `append` each, and keys read ahead as they are sent | 2% each in profiles | prefix | 8.1 | 8.3: no gain seen |

We had believed that memory costs nothing until it is touched. But Go clears a whole block if its first page has been used before, which is usual once there has been a collection.

## When to collect

A worker's heap has few pointers, so a collection takes milliseconds, while garbage is fresh memory. The heap may now grow by 32 MB, by half of what is live, or by eight times what must be scanned up to Go's own doubling, whichever is most.
We first took a quarter. That saved 13 to 28% of the peak in the larger jobs, but alleles went from 10.6 user seconds to 12.3. With half it took 11.2 in other turns, and 453 MB for 515.
A worker under 1 GiB keeps Go's rule, since its limit decides anyway.

## What did not help

| Tried | Result |
|---|---|
| Another decoder of Snappy, which is up to a quarter of a query | On five of lineitem's dictionaries the library gives 890 to 1,510 MB/s, golang/snappy the same, and a loop of our own in Go 720 to 1,360 |
| `GOAMD64=v3` | No faster in any of five jobs |
| Copying tiny strings as one word | Nothing beyond the noise |
| Testing a bitmap in one loop, and collecting the rows in another | The same |
| Weighing a join as rows times (64 + width) | burden went from 6.5 to 8.2, since a narrow join then came before one that drops rows. So widths up to 64 bytes count alike |
| A combiner that needs one row in 4 to pay, and not in 40 | alleles 10.1 for 10.6, but it would give up on 100,000 even groups. Not taken |

## Where that leaves us

No goal is met. These are ratios to DuckDB's CPU on the same overloaded machine, and no quiet one was free. Every answer was checked, and so were those of 23 queries on new, smaller tables and 5 workers.

| | Before | After | Goal |
|---|---|---|---|
| TPC-H, geometric mean of three turns | 2.38, 2.49, 2.34 | 1.95, 1.87, 1.73. After the last change, in other runs: 1.83, and at worst 2.43 | 1.25 and 2 |
| TPC-H at scale 2 on 5 workers, one run | | 2.55 | |
| [The night](../bench/results/queries.txt) | | 0.5 to 1.8, and burden 4.3 | 1 |
| `nightly` with 50M rows on 32 workers, medians | | 1.13, and the left join 0.99 | 0.9 and 0.75 |
| `make cliffs`, seeds 7100 to 7115, one run each, before reserved room was left alone | | Median 1.41, worst 10.6, 3.1 and 2.6 | 0.8 and 2 |

The joins' user time has not changed. Their system time was half of the older version's, but they always ran just after it, on warm memory, so that shows nothing.

The load was not the cause. [On a quiet machine](past-benchmarks.md#sql) TPC-H gave 1.77, `nightly` 1.26 and its left join 1.16, and most of the night's ratios were worse: alleles went from 1.8 to 2.5.

What is left, the largest first:

1. Fresh memory, a fifth to a half of most jobs. A worker of `nightly` had 530 MB live: 155 of answers, 125 of its table, 58 of pieces that it had sent, and 50 of input. A row that travels is allocated three times.
2. An empty job still takes 0.8 CPU-seconds, most of it to start 15 processes and the lab's network. That is half of DuckDB's time for a small query.
3. burden has no one cause. We blamed a new table of groups for each morsel, but all the work in those tables is 8%, and new ones keep a morsel's pieces the same on every maker.
   Making and finding keys of four columns is 28%. It took 2.9 times DuckDB's CPU on warm memory and 5.3 on cold.
4. Seeds 7102, 7114 and, now that its [large pages](large-pages.md) are streamed, 7108 take 2.5, 2.4 and 4.4 times DuckDB's CPU. They match one row in a thousand. `lockstep join` counts the unmatched rows, and so neither broadcasts nor sifts.
5. Query 13 spools 15 million joined rows that could have been counted before the join. A lookup that asks other ranks decodes its keys twice.

## A second look

Profiles with the kernel in them showed no hot spot. Clearing cold pages was 14 to 38% of the night's queries, from dozens of places. Snappy was 12% of TPC-H,
and apart from the search of `exons` and the long keys of `hail`, no function of ours passed 7%. **The goals are still missed.**

The night had 19 million calls, and TPC-H scale 2, on 8 workers. The load was 250 to 900, so both versions ran at the same moment, three times.

| Change | Measured | Before | After |
|---|---|---|---|
| An input of a join is grouped first | Query 13, user seconds | 2.66, 2.63, 2.72 | 2.46, 2.30, 2.11 |
| | Counts and sums of calls for each sample, likewise | 2.59, 2.86, 2.35 | 1.48, 1.24, 1.45 |
| A morsel's early batches are copied whole, not row by row | alleles, ms in that copy. The last turn was mostly page faults | 454, 1,111, 2,327 | 154, 231, 2,287 |
| Computed strings that lie end to end are written with one copy | alleles, ms in writing values. prefix gained nothing | 418, 460, 697 | 271, 291, 514 |
| The sample's values are counted in a flat table, not a map | Query 9, ms in which every worker waits | 49, 50, 95 | 8, 12, 12 |

### Grouping before a join

If all calls read one input of a join, that can be grouped by the join's keys, and the results added up afterwards. Rows without a partner are then grouped too, so nothing that may fail is moved.
Averages and sums of floats stay where they are, since they would be rounded twice. It costs a step, whose delay on S3 we did not measure, so the input must have 2 million rows.

We first asked for 8 rows to a key. But where the other table is broadcast and its keys are dense, the join is nearly free. Lineitem by part then went from 2.5 user seconds to 2.7 with 10 rows to a key,
and from 4.5 to 4.2 with 30. By supplier, with 600, it went from 1.38 to 1.20. So it takes 32, or 8 if the other input is kept by a left join, as in query 13.

The general generator seldom draws this shape. With the test of cost taken out, 600 drawn queries of just this shape gave DuckDB's answers.

### What did not help this time

| Tried | Result |
|---|---|
| `LIKE` testing eight places at once, by a piece's first and last byte | 57 to 70 ns for a comment, for 55 to 65 |
| Gathering strings of under 16 bytes with one move | 3.6 to 4.0 ns each, for 3.8 to 5.9. The medians are equal |
| Making keys of several columns a column at a time, straight into their cells | 21 to 24 ns a key, for 21 to 22 |
| Reading a short string's word without making a slice | The same |
| Sparing the table from a key's number to its row, while the first keys are numbered as their rows | 225 to 239 ms of prefix, for 191 to 236 |
| Smaller batches | A wrong guess: these queries do not regroup their rows, so theirs are small already |
| A combiner that always gives up after its trial | alleles 10.3 to 11.2 user seconds for 11.3 to 12.0, and 4% more bytes sent. Not taken: it would give up on 50,000 even groups |

## An independent review of the second look

It found no wrong answer. Small tables never reach the grouping before a join, so it built a command in which that always pays, and compared 720 drawn queries with DuckDB's.
They had outer joins, computed and constant keys, NULL, NaN, sums beyond 64 bits, filters that pass nothing, and groupings under joins, unions and limits. It did not count how many were rewritten.
The usual build also gave DuckDB's answers to 23 queries that write NULL, empty and cut strings, and to four on 2.4 million rows with lists and partly read structs: with 256 MiB, as a shuffle, and on a grid of 64 with deaths.

## A third look

These are CPU-seconds of single runs on a busy machine, with TPC-H at scale 3 and TPC-DS at scale 1.

| Change | Result |
|---|---|
| A join whose condition makes it hold its probe rows is sifted first | TPC-H's query 21 takes 2.0, for 8.3. DuckDB takes 2.1 |
| An overlap that is spelled with `OR` goes by the index, with the bounds that all its branches imply | A tenth of DuckDB's CPU. It tested every pair |
| Lost: computing a grouped `WITH` table once for all its uses (`d0904575`) | TPC-H's 15 took 1.0 for 1.6, and TPC-DS's 23 took 2.9 for 4.5. But its 31 took 5.1 for 1.0, and 39 took 3.2 for 1.3: the uses' filters no longer reach the scans. It needs a comparison of costs |

TPC-H's geometric mean is then 1.98 times DuckDB 2.0's CPU, at a load of 80, and 11 queries are over 2. It was 1.84 earlier that day. So the goal of 1.2 is not met.
The worst, 3.8 to 4.0, are those that DuckDB answers in under 0.4 s, which is what our lab takes to start.

## A fourth look

Profiles of all processes, with the kernel, over all 22 queries at scale 10 on 8 workers. Of 85 sampled CPU-seconds, 17 started the 22 jobs, 15 were Snappy, 12 page faults, 10 expressions and groups, and 4 broadcasts.
The machine was busy, and the same job's time varied by a third with how cold its memory was. So a gain is given where one query shows it clearly.

| Change | Seen in | Before | After |
|---|---|--:|--:|
| Parts of a plan that come out alike are one node | Query 15 | 4.8 | 3.7 |
| A condition in every arm of an `OR` is tested once, and the arms select rows instead of computing booleans | Query 19 | 5.0 | 2.5 |
| A join with a single row wins a tie, so that a filter comes before an anti join, which is then sifted | Query 22 | 3.9 | 2.3 |
| Ranges, verdicts and bitmaps select rows in AVX2, two columns are compared in place, conjuncts learn their order, a filter leaves values in their dictionary, and a semi join's broadcast is only a bitmap (together) | Queries 3, 8 and 9, less system time | 3.4, 3.8, 7.8 | 2.7, 2.9, 7.1 |
| Snappy takes a literal and the copy after it in one step | Four dictionaries of `lineitem`, MB/s | 1,320 to 1,500 | 2,000 to 2,390 |
| An input is grouped before a join also by its other groups, and sooner if the other input adds wide columns | Sums of orders for each customer's name, address and comment | 23.5 | 10.1 |
| Neighbours that are stored alike are hashed once | Query 18, less system time | 6.2 | 6.4: no gain seen |
| Empty parts of a union are dropped | TPC-DS's 4, rounds | 25 | 11 |
| A dictionary's entries keep their groups from batch to batch | A grouping over the many pairs of a range join | 7.0 | 3.5 |
| A left, semi or anti join may go to any table whose columns will equal its keys | `burden` | 5.7 | 3.7 |

**Sharing.** The first try shared a `WITH` table before filters were pushed down, and lost them. Now each use is planned by itself, and what has the same digest afterwards is shared, so nothing can be lost.
The digest leaves out names and estimates. Uses that read different columns, as in query 11, are still computed twice.

**Snappy.** A page of numbers is a literal of 1 to 3 bytes and a copy of the high bytes of an earlier number, over and over: 99% of the elements in those dictionaries.
The kernel waited for two loads for each element, the tag and then its length from a table. It now has both tags in one word, and stores both as one blend.

### On a quiet machine

32 cores, 8 workers, and three turns each of 8aa6ff3f and a955303c, which also has gains in reading and in the lookup. Every answer was checked.

| Ratio to DuckDB's CPU | Before | After | Goal |
|---|---|---|---|
| TPC-H at scale 10, geometric mean | 1.96, 1.96, 1.91 | 1.68, 1.65, 1.67 | 1.2 |
| Its worst, query 16 | 3.50, 3.68, 3.54 | 3.31, 3.41, 3.35 | 2 |
| `burden` | 3.82, 3.21, 3.31 | 2.79, 2.77, 2.73 | |

**The goal is missed.** Queries 2, 4, 10, 11, 16, 18 and 22 are over 2. What stands in the way, the largest first:

1. Starting a job: 14 processes at 23 ms each before `main` does anything, their TLS, and the lab's network. That is 0.85 CPU-seconds, and DuckDB needs about 1 for four of those seven. Less that, the mean would be 1.33.
   Of a process's 23 ms, 4.5 hash the source and about 2.5 compile regular expressions. The rest is flat.
2. Spare cores. The daily runs had all 8 workers on 4 cores, where query 13 took 7.1 s and `burden` 3.7. On 32 they take 10.5 and 7.6. We saw this only in the last run, and have not profiled it.
   The likely cause is that each worker then makes several morsels at once, each with its own table of groups and its own buffers.
3. Groups that are sent (10, 13, 16, 18). Each is hashed three times and copied four times into fresh memory, and its strings travel whole.
4. Snappy and reading, about a fifth, which DuckDB pays too.
