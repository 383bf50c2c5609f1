# Past benchmarks on one machine

These figures are from many commits. [The current ones](../docs/benchmarks.md) replace them.

    bench/run                  # the slice, three times: fresh data, timed, verified
    bench/run --help           # every case below
    bench/summarize bench/results/scale-and-exchange.txt

Figures are the median of three runs, with the worst in brackets. Sides take turns, each turn has a new
seed, and `lockstep verify` checks every answer, the rivals' too. [bench/results](../bench/results) has
every run, with its commit. The full-size job on many machines is in [the journal](past-full-size.md).

Each section names its commit.

The machine has 32 AMD EPYC cores and 128 GB, and ran nothing else. Workers are real processes behind
cone NAT, with encryption and checkpoints on. Data is in memory (`/dev/shm`), as a directory or behind
a local S3 server, so **no disk is measured**. Time runs from before the lab is built to the committed
output. CPU is the whole machine's busy time, so it includes the lab's routing; the S3 server's is
left out. With hundreds of workers on 32 cores the CPU is the limit, which it would not be in production.
Python 3 runs the benchmarks; Spark needs Java 17, and `mpi` needs Open MPI.

## The model and the slice at 6525b85a

Three runs in turns with 0.1.0. Shortcuts were then the default. The model's `flat` cost $1.64 and its `burst` $1.35, and 0.1.0's `2GiB` $0.65.

| Side | Has | Seconds | 0.1.0 | Ratio | Output of a worker, MB |
|---|---|---|---|--:|--:|
| `flat` | Links of 625 Mbit/s | 11.8, 11.4, 11.7 | 15.2, 15.2, 14.6 | 0.77 | 326 |
| `burst` | Lambda's burst of 300 MiB too | 8.8, 9.6, 9.5 | 10.0, 10.7, 8.7 | 0.95 | 322 |
| `faults` | A silent death, and a link that falls to a tenth, both half way | 12.7, 12.8, 12.8 | 18.2, 17.3, 17.7 | 0.72 | 325 |

The ranges of `burst` overlap, so it shows no gain. With 0.1.0 a worker writes 342 MB.
Two sides were timed only at older commits: `2GiB`, with that memory's CPU, took 14.3 to 15.0 s at b812d21a, and `fast`, with links of 3,000 Mbit/s, took 9.8 s in one run of 0.1.0.

The slice, and then its medians, with those of 0.1.0 in brackets:

| Side | Seconds | 0.1.0 | Ratio |
|---|---|---|--:|
| `flat` | 10.2, 10.3, 9.8 | 11.2, 11.2, 11.4 | 0.91 |
| `burst`: with Lambda's burst of 300 MiB | 8.7, 8.9, 7.9 | 9.3, 11.0, 9.7 | 0.90 |
| `2GiB`: with that memory and its CPU | 10.8, 10.2, 10.4 | 12.8, 13.4, 11.9 | 0.81 |

| Side | CPU of all workers, s | Output of a worker, MB | Peak memory of the largest worker, MB | Requests of a worker |
|---|--:|--:|--:|--:|
| `flat` | 93 (130) | 305 (368) | 686 (1,162) | 47 (37) |
| `burst` | 90 (120) | 367 (369) | 961 (1,247) | 40 (39) |
| `2GiB` | 89 (121) | 305 (368) | 662 (1,085) | 46 (36) |

## Text at 76c4b276

CPU seconds on four cores, before the library inflated in assembly. They are medians of three turns.

| File | Reading | Stored | Lockstep | Rival | Ratio |
|---|---|---|--:|--:|--:|
| A CSV of 980 MB, against DuckDB | All 8 columns | Plain | 4.4 | 6.5 | 0.7 |
| | | bgzip | 8.7 | 9.3 | 0.9 |
| | | gzip | 12.7 | 10.0 | 1.3 |
| 200,000 records of 1,000 samples with `GT`, against bcftools | The genotypes | Plain | 7.9 | 14.8 | 0.5 |
| | | bgzip | 8.7 | 15.1 | 0.6 |
| | Five fields of the sites | Plain | 0.8 | 0.4 | 1.9 |
| | | bgzip | 1.6 | 0.7 | 2.3 |
| 50,000 with `GT:AD:DP:GQ:PL` | The genotypes | Plain | 7.7 | 14.0 | 0.5 |
| | | bgzip | 14.5 | 16.6 | 0.9 |
| | Five fields of the sites | Plain | 0.6 | 0.4 | 1.6 |
| | | bgzip | 7.1 | 2.7 | 2.7 |

## The slice, and what one fault costs

    bench/run --against COMMIT                        # or the path of a lockstep, where there is no git
    bench/run --labs 4 faults 'slice-faults:death-*'

The slice is 16 of the main job's 1,000 workers, with their real rows and links. The modelled store has S3's waits and 16 thousandths
of a prefix's requests, of which the job is not told. It shows bytes, requests, CPU and overlap, and overstates the
requests that a job makes once. [The scale model](past-runs-on-machines.md#the-scale-model) shows what grows with the number of workers.

The slice and the faults stand for Amazon's S3, so a version that has `--recheck` gets `--recheck never`.

| Side | Has |
|---|---|
| `flat` | Even links of 625 Mbit/s, and workers of 8 GiB that start at once. The others differ from this |
| `burst`, `reused` | Lambda's burst of 300 MiB, or the half of it that a reused sandbox has |
| `steps` | The burst, and after it 7.5 MiB every 100 ms |
| `2400` | Links of 2,400 Mbit/s |
| `cold` | Cold starts, with a median of 2.4 s |
| `unlimited` | No limit on requests |
| `2GiB`, `2GiB-burst` | Workers of 2 GiB, with Lambda's CPU for that |
| `any-order`, `recheck` | `--any-order`, or `--recheck always`. A version that lacks the flag runs without it, and its line says `without=` |

`out_mb` is a worker's output, and `worker_cpu` the CPU-seconds of all 16. `stalls` counts the requests that the model stalled.
`requests` are a worker's, as the store's model counts them: the refused ones and a sixteenth of the coordinator's are included.
`usd` is for 1,000 such workers, paid for the whole of the job's time, and their requests.
`TestAJobKeepsToItsRequestsAndBytes` in test/endtoend holds a small job's requests and output to today's figures, with no clock.

Each version brings its own lab, so an older one needs today's model. [bench/ports](../bench/ports) has it as a patch for b816a44,
the version to beat, and `--against b816a44` applies that. To build it by hand, for `--against PATH` or for `bench/machines`:

    mkdir old && git archive b816a44 | tar -x -C old
    patch -d old -p1 < bench/ports/b816a44.patch
    CGO_ENABLED=0 go build -C old -buildvcs=false -o ../bin/lockstep-old ./cmd/lockstep

A change to the model must be made in that patch too.

The case `faults` joins 20M x 3M rows at 120 Mbit/s, through a store that answers at once. `slice-faults` and `burst-faults` use the slice.
Each fault begins at 0.1, 0.5 or 0.8 of the time from the first started worker to the last saved round, in the same version's clean run.

| Side | Fault |
|---|---|
| `link`, `3links`, `4links` | So many links have a tenth of their rate, and no burst |
| `cpu` | A worker has a tenth of its share of the machine's CPU |
| `loss` | A worker loses 30% of its packets to and from the store |
| `nostore` | A worker cannot reach the store |
| `death`, `5deaths`, `every2s` | One worker dies silently, five at once, or one every 2 s |
| `freeze` | A worker freezes for good |

### What the slice showed

At de1465a3, in turns against b816a44. All three runs are given.

| Side | b816a44, s | Now, s | Ratio | Goal | MB a worker | Requests a worker |
|---|---|---|--:|--:|--:|--:|
| `flat` | 11.0, 11.0, 11.7 | 10.5, 10.7, 11.0 | 0.97 | 0.72 | 369 | 35.8 |
| `burst` | 9.4, 9.8, 10.4 | 9.8, 10.3, 10.5 | 1.05 | 0.62 | 369 | 35.5 |
| `2GiB` | 11.8, 12.4, 13.0 | 11.1, 11.8, 12.7 | 0.95 | 0.75 | 369 | 36.3 |

At 87eaed7, where `flat` took 13.2 s, `any-order` took 12.7 and wrote 270 MB a worker, and `recheck` took 15.7.
None of the goals for time is met, nor that of 35 requests. b816a44 writes 320 MB a worker, since it does not keep the rows' order. [The journal](roofline.md) says where the seconds go.

### What one fault cost

Seconds over a clean run, as the median of three and in brackets the worst, on a machine with no other work. The slice's runs were alone, and the others three at a time.
They are of 7ce01a94, or with \* of a version of bd9907e0 that lacked the early downloads and smaller waves. The one that misses its goal is bold.

| Case, and its clean seconds | Fault | Goal | Early | Half way | Late |
|---|---|--:|---|---|---|
| `faults`, 10.0 | `link` | 3 | **3.1** (4.2) | 2.2 (2.2)\* | 1.9 (2.9) |
| | `death` | 3 | 2.2 (3.0)\* | 2.2 (2.5)\* | 2.2 (2.5)\* |
| | `cpu` | 3 | | 0.6 (1.4) | |
| | `3links` | 5 | | 4.7 (4.7)\* | |
| | `every2s` | 15.1 | 13.8 (20.1) | | |
| `slice-faults`, 10.8 | `link` | 3 | 2.4 (3.7) | 2.2 (2.4) | |
| | `death` | 3 | 2.7 (3.1) | | 2.4 (2.9) |
| `shuffle-faults`, 12.0 | `link` | 6 | 1.9 (2.3) | | |
| | `death` | 6 | | 2.3 (2.7) | 2.7 (3.5) |

The other sides have not been timed at these commits. [The journal](seconds-of-a-fault.md) has earlier figures for some, and says where the seconds go.

In the case `fewer` that small job asks for 20 workers and gets 14. It took 11.0 s, against 10.8 if it asked for 14, and on the grid 13.2 either way. The goal is at most 5 s more.

### What was not to get worse

In turns against 159cb22.

| | At | 159cb22 | New | |
|---|---|---|---|---|
| `deaths`, with one killed every second | 58a9855 | 67.8 s (68.2) | 51.3 s (54.5) | |
| `spread`: the slowest of 21 runs over the median | 859e5fe | 1.17, without a fresh machine's first run of 16.2 s | 1.16 | The median itself is worse: 11.8 s against 11.1, with 6% more CPU |
| `mesh:full`: forming it | ca6f7ef | 33.1 s (35.3) | 29.1 s (29.5) | 25 of the new version's 1,000 are spares. Its whole job took 61.0 s against 57.1 |
| `alleles`: output, and rows skipped | ca6f7ef | 275 MB, 98.2% | 275 MB, 98.2% | |
| `annotated`: output | 92cc663 | 1,120 MB | 1,116 MB | The job is slower: 4.8 s against 4.2 |

## A join's CPU against DuckDB's

    bench/run --shrink 2 --flags='--codec snappy --recheck never' nightly:lockstep,duckdb-tuned left

50M x 7.5M rows on 32 workers, with Snappy on both sides, [at 4981ef2c](../bench/results/joins-against-duckdb.txt). DuckDB's figures include starting Python.

| CPU-seconds | Lockstep | DuckDB, tuned | Ratio | Goal |
|---|---|---|---|---|
| `nightly` | 68 (76) | 54 (56) | 1.26 | 0.9, **missed** |
| Its left join | 63 (71) | 55 (55) | 1.16 | 0.75, **missed** |

## Drawn tables

`make cliffs` draws 100 pairs of tables from seeds, joins each with Lockstep and with DuckDB, verifies the answers, and lists the worst
ratios of CPU, output size and bytes read. Each side's CPU is the lesser of two turns. `FLAGS=--help` says how to choose seeds, keep a table, or compare the plans on capped links.
The [journal](cliffs.md) has what it found.

At 8265515a, [26 tables from new seeds](../bench/results/cliffs.txt), five at a time, took a median of 1.09 times DuckDB's CPU, and at worst 2.53. The goals of 0.8 and 2 are **missed**:
five tables took over twice. Two outputs were over the goal of 1.5 times DuckDB's size, at 1.8 and 2.7. A time limit cut off five more tables, which may be slower ones.

## SQL

`make queries` runs [a lab's night](../examples/night) of 19M calls and 13 of TPC-H's queries at scale 10, on 8 workers and in DuckDB with 8 threads, and
compares the answers. `FLAGS=--aws` runs them under the model of AWS at 625 Mbit/s. These are ratios of the medians of [three runs](../bench/results/queries.txt)
at 4981ef2c, or with `--aws` at 8265515a. Every answer was right. Our CPU includes the coordinator and the lab, and DuckDB's leaves out Python's start.
The [journal](cpu-of-queries.md) says where the CPU goes.

| | Ratio | Goal |
|---|---|---|
| TPC-H: CPU over DuckDB's | Geometric mean 1.77, worst 2.25 | 1.25 and 2: **missed** |
| The night: CPU over DuckDB's | samples 0.6, sorted 0.9, annotate 1.8, hail 1.8, prefix 1.9, alleles 2.5, burden 3.2 | 1: **missed** by all but the first two |
| Exons: CPU over DuckDB's with bins | 1.7; with sorted calls 0.9; with an interval across each chromosome 0.6 | 1: **missed** by the first |
| `--aws`: time of annotate over four joins in a row | 0.42, and 0.51 in the worst turn | 0.5: met |
| `--aws`: time of the main job as SQL over `lockstep join` | 1.02, with turns from 0.97 to 1.21 | 1: the same, within the noise |
| `--aws`: time of annotate over itself with `--exchange store` | 0.74 | |

## Beyond memory

[At 8265515a](../bench/results/beyond-memory.txt). Links are capped, and the six runs of a case shared the machine, each with its own lab and tables.

| `bench/run` | Measured | Goal |
|---|---|---|
| `spill`: a smaller table of ten times the workers' memory | 169 s (169), 1.77 times the 95 s (96) with room | 2, met |
| `quota`: a hundredth of the main job on 10 workers of 128 MiB that live for 90 s | 206 s (206), 1.01 times the 203 s (204) of workers that live on. The dry run said 201 s | 1.5 for both, met |

`ten-shares` gives each of 6 workers ten times its rows. It has had only [one earlier run](spilling-reviewed.md#figures), at an eighth of its scale on a busy machine:
9.0 times the plain share's time, and 12.7 with a quarter of the memory. The goals are 9, and to finish.

**The sections below were measured before the join was redesigned**, at the commits that they name.

## Against the earlier version

`bench/run --against 4fce672 share thousand`. A fresh machine's first large run is slow, so much of its memory
was touched first, here and in the next five sections. The new version chose the lookup plan.

| Seconds | 4fce672 | New | At | Ratio | Goal |
|---|---|---|---|---|---|
| The share on 16 workers, 625 Mbit/s, modelled store | 22.3 (24.6) | 10.0 (11.0) | cbae6e7 | 0.45 | 0.55, met |
| The same, with a store that answers at once | 12.7 (14.1) | 8.9 (9.1) | cbae6e7 | 0.70 | 0.75, met |
| 2,400 Mbit/s, modelled store | 17.5 (24.0) | 7.6 (7.6) | 5eac300 | 0.43 | |
| 2,400 Mbit/s, a store that answers at once | 8.0 (8.2) | 5.6 (5.7) | 5eac300 | 0.70 | |
| 200M x 30M rows on 1,000 workers, no model | 23.6 (26.4) | 18.0 (23.4) | cbae6e7 | 0.76 | 0.6, **missed** |

The old version's time varies widely with the modelled store: in turns against 5eac300, the first row was 19.0 s against 9.9 s, or 0.52.
The 1,000 workers keep every core busy, and take 553 CPU-seconds where they took 711. The run of 23.4 s was in a turn in which
the host took CPU time from the machine. [The journal](output-codec.md) compares the codecs.

Renaming and splitting the packages was to cost at most 3%, which is **met**. In seven turns of `share:625`, 6fb48c8 took 10.07 s (10.78)
before it and 3095751 took 10.29 s (10.98) after it, with 123 and 121 CPU-seconds. That is 2.2% more time, but either side's runs
differ by 10%, so these cannot tell it from none, or from 5%.

## Against DuckDB and Polars

`bench/run --shrink 2 nightly annotated alleles hot`: 50M left rows of each [workload](#workloads), Lockstep on 32 workers.
They are from 5eac300.
Each cell has CPU-seconds, then the whole command's seconds.

| | Lockstep | DuckDB | DuckDB, tuned | DuckDB, ordered | Polars | CPU over tuned DuckDB's | Goal |
|---|---|---|---|---|---|---|---|
| `annotated` | 52 (58), 2.1 | 83 (123), 3.6 | 69 (72), 3.3 | 80 (88), 3.8 | 74 (80), 5.1 | 0.75 | 1.3, met |
| `alleles` | 31 (32), 1.4 | 43 (48), 2.3 | 40 (40), 2.1 | 41 (41), 2.4 | 40 (41), 2.4 | 0.78 | 1.3, met |
| `hot` | 26 (28), 1.3 | 40 (44), 2.2 | 37 (38), 2.0 | 40 (40), 2.3 | 34 (35), 2.2 | 0.69 | 1.3, met |

The rivals' figures include starting Python.
`lockstep verify` takes 1.2 to 1.5 s on each, which is 0.55 to 0.98 of the join's time.

| Output, MB, and rows skipped | Lockstep | DuckDB, ordered | Polars | Size over DuckDB's (goal 1.1) | Skipping 95% |
|---|---|---|---|---|---|
| `annotated` | 1,164, 99.3% | 1,632, 92.4% | 1,611, 98.9% | 0.71, met | Met |
| `alleles` | 275, 98.2% | 361, 98.1% | 337, 99.1% | 0.76, met | Met |
| `hot` | 231, 70% | 288, 67% | 288, 71% | 0.80, met | **Missed** by every engine: half the rows have one position |

`bench/run --shrink 2 plans-nightly plans-annotated plans-alleles plans-heavy`: 32 workers at 625 Mbit/s, with the
modelled store. `auto` chose lookup every time, and met its goal of being within 10% of the better plan.

| Seconds | Lookup | Shuffle | `auto` |
|---|---|---|---|
| `nightly` | 6.0 (6.2) | 7.0 (7.4) | 5.9 (6.0) |
| `annotated` | 4.8 (4.8) | 6.1 (6.4) | 4.8 (5.0) |
| `alleles` | 3.8 (4.1) | 6.1 (6.2) | 3.7 (3.7) |
| `heavy` | 5.4 (5.5) | 6.0 (6.1) | 5.6 (6.0) |

## Stragglers, late deaths and spread

`bench/run straggler late:killed`, at cc7d2c7: the share under `--cloud aws`, which takes 11.7 s (12.1) clean.

| One worker of 16 | Seconds | Over clean | Goal |
|---|---|---|---|
| Has a tenth of the CPU | 13.0 (13.6) | 1.3 s | 5 s, met |
| Has a tenth of the link | 13.0 (13.2) | 1.4 s | 5 s, met |
| Loses 20% of its packets | 14.5 (14.8) | 2.8 s | 5 s, met |
| Is killed silently, late in the round | 18.8 (19.0) | 7.1 s | 10 s, met |

**These rows are from when a join replaced slow workers.** It now has [others do their work](one-rule-for-slow-workers.md). They have not been measured again.

Packet loss varies the most: in these three turns and three at c183e58 it cost 0.8 to 4.6 s over the same turn's clean run.

Of 21 runs of `spread`, at 670aa99, the slowest took 13.0 s, 1.18 times the median of 11.0 s. The goal of 1.25 is **met**.

| `bench/run` | Job, under `--cloud aws` | Clean, s | With deaths, s | Goal |
|---|---|---|---|---|
| `late-1000`, at ced4afa | 1,000 workers, 200M x 30M rows; ten killed silently, late in the round | 30.2 (33.3) | 30.5 (32.2), with ten replaced | 10 s more, met |
| `deaths`, at 670aa99 | 200 workers, 60M x 9M rows, links of 25 Mbit/s; one killed every second | 32.2 (32.7) | 64.1 (80.4), with 57 to 74 replaced | 2.1 times, met by the medians only |

The ten deaths cost so little because the survivors keep every core busy meanwhile; the share's figure above is the better guide.
In `deaths` the ratio of the medians is 1.99, but the three turns gave 1.91, 2.13 and 2.50, so **two of three were over the goal**.
No worker was replaced in the six clean runs on 1,000 workers, three here and three of `thousand`.

## Memory and cost

`bench/run memory`, at ced4afa: the share on 16 workers under `--cloud aws`, at list prices without data transfer.

| A worker's memory | Link, Mbit/s | Seconds | Cost |
|---|---|---|---|
| 2 GiB | 625 | 11.3 (11.4) | **$0.0091** |
| 4 GiB | 625 | 11.0 (11.0) | $0.0137 |
| 8 GiB | 625 | 11.1 (11.3) | $0.0230 |
| 4 GiB | 1,200 | 9.2 (10.6) | $0.0116 |
| 8 GiB | 2,400 | **8.3** (9.1) | $0.0158 |

At 625 Mbit/s the link is the limit, so more memory buys almost nothing. This machine has two cores for each worker,
where Lambda gives 4.6 with 8 GiB, so the last row may be too slow.

## The dry run's estimate

`bench/run estimate`, at c183e58: 100M left rows at 625 Mbit/s under `--cloud aws`. The goal, a factor of 1.5, is **met** in all 18 runs.
The last two rows have six runs each, since `auto` also chose 16 workers.

| | Workers | Estimate, s | Measured, s | Estimate over measured, least to greatest |
|---|---|---|---|---|
| `nightly` | 16 | 15.2 | 12.5 (13.3) | 1.14 to 1.32 |
| `nightly` | 32, by `auto` | 10.9 | 11.9 (11.9) | 0.92 to 0.93 |
| `annotated` | 16 | 7.8 | 8.4 (9.3) | 0.84 to 1.04 |
| `alleles` | 16 | 7.1 | 5.9 (8.7) | 0.81 to 1.30 |

## Direct exchange against the store

`bench/run exchange`, at cc7d2c7, with links of 625 Mbit/s. The 16 workers join the share, with the modelled store. The 100 join
100M x 15M rows under `--cloud aws`, and share the 32 cores. Cost is at list prices for workers of 8 GiB. It leaves out
[data transfer](../docs/lambda.md#what-data-transfer-may-add), which only direct exchange may have to pay for.

| Workers | Exchange | Seconds | S3 reads | S3 writes | Cost |
|---|---|---|---|---|---|
| 16 | direct | 9.9 (10.4) | 1,716 | 731 | $0.023 |
| 16 | store | 11.4 (12.1) | 2,759 | 1,259 | $0.028 |
| 100 | direct | 11.7 (12.0) | 2,868 | 961 | $0.12 |
| 100 | store | 14.7 (15.3) | 37,623 | 1,470 | $0.18 |

Direct exchange won every turn, and is 1.15 and 1.26 times as fast. The aim of twice as fast is **missed**. On 1,000 workers this machine has
measured only [an earlier and weaker rival](exchange-through-the-store.md#what-we-measured-with-the-first-version).

`bench/run relatives` times [examples/relatives](../examples/relatives/main.go) on 32 workers under `--cloud aws`, with about 400,000 pairs. Each line is three tables, at 78410e4 on a busy host.
Only its messages go through the store: the all-reduce after each exchange uses the links on both sides.

| Families | Exchanges | Direct, seconds | Through the store | Ratio | Requests, direct and not |
|---|---|---|---|---|---|
| Compact | 15 to 19 | 3.6 to 5.5 | 7.4 to 8.2 | 1.5, 2.0, 2.1 | 200 and 14,000 |
| Long chains | 129 to 232 | 4.2 to 4.7 | 41 to 65 | 9.1, 11.8, 13.8 | 200 and 97,000 |

## The model of AWS, and comparing versions

A join now runs under [`--cloud aws`](../docs/lab.md#the-model-of-aws), through the S3 server and with `--concurrency` equal to
`--workers`, unless its case says otherwise. Each line names its `model`, and the last line sums the case up.
**The figures further down are of older versions**, from before the model and the lookup plan.

| `bench/run` | Measures |
|---|---|
| `share` | 6M + 0.9M rows for each of 16 workers at 625 and 2,400 Mbit/s, with the modelled store alone and with no model |
| `spread` | The share 20 times: the slowest run over the median |
| `straggler` | One worker with a tenth of the CPU, a tenth of the link, or 20% packet loss |
| `late`, `late-1000` | 1% of the workers killed silently, three quarters into what was the clean run's longest round |
| `late-rounds` | The share in one to three rounds: clean, with those deaths, and with a link that turns slow |
| `thousand` | 200M x 30M rows on 1,000 workers, with no model |
| `memory` | Time and dollars with workers of 2, 4 and 8 GiB |

    bench/run --against 4fce672 share                  # that commit, or a path, and this checkout, alternately
    bench/run --binary PATH --repeats 1 share:625      # one run of any version; needs no .git

This checkout's `lockstep` always makes the data, models the store and checks the answer. An older version may
have no `--cloud`, so `share` uses the store's proxy alone, and so do both sides of any case under `--against`.

## The main job and its rivals, in an older version

`bench/run baseline rivals`: 200M x 30M rows, Parquet to Parquet with Snappy, Lockstep on 32 workers.

| | Seconds | CPU-seconds |
|---|---|---|
| Lockstep | 10.4 (10.6) | 309 (312) |
| Lockstep's [baseline](baseline.md) | 12.2 (12.9) | 359 (377) |
| DuckDB 2.0.1 | **7.9** (7.9) | **241** (241) |
| Spark 4.3.0, adaptive | 42.3 (44.5), and 13 to start and stop | 1,085 (1,117) |

**DuckDB won** on one machine. Lockstep used 1.28 times its CPU, where the goal is at most 1.5, and a
quarter of Spark's time, where the goal is at most half. Each rival has the fastest of three settings
tried (`bench/run tuning`). In these runs each engine had its own seed.

## Workloads

Each of these cases runs Lockstep, DuckDB (plain, tuned, and keeping the left table's order) and Polars on the
same files. Beside the times it reports the output's size, and `skipped`: the share of the output's rows that a
query for a 100 kb region can skip by the row groups' statistics.

| `bench/run` | `lockstep gen` | Shape |
|---|---|---|
| `nightly` | | Unsorted rows that hardly compress, with a Zipf 64-bit key |
| `annotated` | `--workload annotated` | Calls sorted by position, with about 250 bytes of annotation, against 2,500 samples |
| `alleles` | `--workload alleles` | Calls against a catalogue, both sorted, on (chrom, pos, ref, alt), with many NULLs |
| `hot` | `--workload alleles --keys half` | The same, with one allele on half of the calls |
| `heavy` | `--keys both` | `nightly`, with one key that is heavy on both sides |

## Links

The runs marked \* here and below ran on a shared machine of the same size that was nearly idle.

| `bench/run` | What | Result | Goal |
|---|---|---|---|
| `link` \* | 16 workers with 6M + 0.9M rows each, 625 Mbit/s, through S3 | 13.0 s (13.4) | The link budget: 23.8 s |
| `alltoall` \* | 64 workers at 625 Mbit/s, 384 MiB each | 94.9% of the link (94.5) | 85% |
| `arrays` | An all-reduce of 64 MiB of floats on 8 workers at 625 Mbit/s, at 78410e4 | 1.53 s (1.53), 1.01 times a ring's bound | 1.3 times |
| `arrays` | 16 MiB on 64 workers at 100 Mbit/s, on either topology: all-reduce; broadcast | 1.04 (1.05); 1.11 (1.12) times the bound | 1.3 times |
| `python` | A shuffle of Arrow tables at 625 Mbit/s on 4 workers, at 78410e4 on a busy host | 95% of the link (92) | 80% |
| `python` | The same on 16 workers, at 96c7bdc on an idle machine. On that busy host it was 69% (62) | 87% (86) | 80% |
| `python` | What Python adds to a barrier, on 4 and 16 workers | 0.4 ms (0.5); 0.5 ms (0.6) | 1 ms |
| `python` | An all-reduce of an array on 8 workers | 1.09 times a ring's bound (1.11) | 1.3 times |
| `incast` | 999 ranks send 1,280 MiB to one at 625 Mbit/s | 93.9% of its link (93.5) | 85% |
| `incast` | The same with 128 MiB, under 2 s of sending | 86% (one run, on a busy machine) | 85% |
| `incast` | Peak memory as the volume grows tenfold | Receiver 3% more, median sender 4%, largest sender 3% (the same) | Under 10% on every rank |

`bench/run mpi` \*: **Open MPI wins** on throughput, over loopback TCP with no NAT and no encryption.
Lockstep's time includes making and checking the data, and MPI's does not.

| | All-to-all, GB/s | Barrier, ms |
|---|---|---|
| Lockstep, 32 ranks | 6.6 (6.3) | 1.05 (1.09) |
| Open MPI 4.1.4, 32 ranks | 23.1 (22.8) | 0.11 (0.12) |
| Lockstep, 128 ranks | 7.2 (6.8) | 1.65 (1.71) |
| Open MPI, 128 ranks | 16.7 (15.6) | 2.04 (2.07) |

## Skew

`bench/run skew` \*: 100M x 15M rows on 256 workers. The goals are at most 1.5 times the mean on any rank,
and at most 1.25 times uniform keys' time for each output row.

| Keys | Busiest rank receives, times the mean | Writes | ns for each output row |
|---|---|---|---|
| Uniform | 1.02 (1.02) | 1.01 (1.01) | 114 (220) |
| One key on half of the variants | 1.04 (1.04) | 1.04 (1.04) | 104 (253) |
| Zipf | 1.10 (1.10) | 1.12 (1.13) | 108 (116) |
| Heavy on both sides, in turns of its own in which uniform took 136 (161) | 1.02 (1.02) | 1.02 (1.02) | 98 (104) |

The two slow runs overlapped another benchmark.

## Scale

`bench/run scale size`: 200M x 30M rows. CPU a row is for each variant row.

| Workers | Seconds | CPU-seconds | CPU a row, µs |
|---|---|---|---|
| 8 | 9.6 (9.9) | 247 (250) | 1.2 |
| 32 | 10.3 (11.2) | 305 (333) | 1.5 |
| 128 | 11.6 (13.3) | 343 (393) | 1.7 |
| 512 | 17.4 (21.0) | 526 (626) | 2.6 |
| 1,000 | 23.0 (28.4) | 700 (856) | 3.5 |

1,000 workers take 2.2 times as long as 32, where the goal is at most 2.5. The first turn's ratio was
2.53, just over. Publishing the output is 1.6 s of the 10.3, and 3.4 s of the 23.0.

| Variant rows, on 32 workers | Seconds | CPU-seconds | CPU a row, µs |
|---|---|---|---|
| 20M \* | 1.7 (1.8) | 45 (49) | 2.3 |
| 60M \* | 3.8 (3.8) | 106 (107) | 1.8 |
| 200M | 10.3 (11.2) | 305 (333) | 1.5 |

## A thousand ranks

`bench/run mesh barrier`, at 06ba7d4, a little before the last changes: a join of 5M x 750k rows through
S3 on 1,000 workers. The first barrier is counted from the last registration.

| | Links | First barrier, s | Goal | Whole job, s | Bytes |
|---|---|---|---|---|---|
| Full mesh | 499,500 | 22.8 (25.3) | 30 | 41.3 (44.9) | All direct |
| Grid | 30,532 | 1.6 (1.8) | 3 | 14.2 (15.2) | None relayed |
| Full mesh, 1% of pairs black-holed | 494,488 | 23.4 (24.0) | 2 more | 39.9 (44.6) | 99% direct, none relayed |
| Grid, `cone=90,symmetric=10` | 26,311 | 5.9 (6.3) | | 18.9 (19.1) | None relayed |

The rendezvous handled 5.8 messages a worker at 100 ranks and 7.8 (8.6) at 1,000; the goal is at most 50.
A barrier takes 13.3 ms (14.4) on the full mesh and 15.6 ms (15.7) on the grid, against a goal of 50; the
99th percentiles are 19.5 ms (22.0) and 22.9 ms (24.6). [nat.md](../docs/nat.md) has the other kinds of NAT.

`bench/run topology`: 60M x 9M rows through S3. Its other four sides were not run.

| Seconds | Full mesh | Grid |
|---|---|---|
| 32 workers, capped at 625 Mbit/s | 6.3 (6.5) | 6.3 (6.3) |
| 256 workers, uncapped | 9.3 (10.0) | 8.6 (8.8) |

## Two kinds of recovery

`bench/run silent` kills ten of 1,000 workers silently in mid-shuffle. It took 23.5 s (25.3), where the scale case's clean runs took 23.0 s (28.4).
With `--recovery round`, which redoes the round for everyone, it took 29.2 s and 44.1 s, and a third run was cut off by a time limit. The slower
one replaced 124 workers for the ten deaths and began the round again 114 times. Why is not known; [the likeliest cause](recovery.md)
is that the machine ran out of memory.
