# The main job in dilated time

**Problem.** Neither [yardstick](yardsticks.md) told us what 1,000 functions would do. The slice has no cold starts and no grid, its 16 workers
are short of cores, and its S3 server takes 1.6 s to publish where the model of S3 takes 0.35. The scale model needed 64 machines, and shrank only
the rows and the links: S3's least part took 1.1 s of a link, and a call between two workers was 16 times too small.

**Choice.** `bench/run model` has 64 workers with a sixteenth of the rows. Each pair then exchanges the bytes that it does among 1,000. Everything
else that is measured in bytes or in bytes a second shrinks too, and the clock is slowed until the machine has CPU to spare.

| Question | Tried | Result |
|---|---|---|
| How is time slowed? | A quarter of the link and of the requests, by flags | 70.8 s, or 17.7 scaled back, for a job of 10.9. Timers and S3's waits do not scale |
| | An overlay of Go's runtime, with the product's socket options scaled by hand | 10.9 s at factors 4 and 8. It needed edits in five files of the product |
| | The same, with those options scaled in `syscall.RawSyscall6` | **Kept.** Every system call passes there, so no file of the product is named |
| How do sizes shrink? | A package with a divisor, which the product imports | A benchmark's constant in the product, in 14 files |
| | An overlay that divides constants by name | **Kept.** It applies to old commits too, and survives moves. Dividing the engine's `MiB` covers sizes that nobody has written yet |
| Which store? | versitygw behind the model's proxy | It copies a file to complete an upload, and checks signatures with a clock of its own |
| | `bench/hollow` | **Kept.** It has the waits itself, so old versions get the same model without a port |

Names can collide. `aheadPart` is a size in the store and a divisor in the worker, and the first overlay shrank both. A bare number under 100 is left alone.

A request's rate and its chance to stall go by who sends it. A worker's are scaled, and the coordinator's listings, footers and log are not, since they do not shrink with the rows.

**Keys.** With a small table of samples, Zipf keys repeat more than at full size, which makes lookups and the output too cheap. `gen --share` draws a key of the full job,
merges neighbouring keys by the factor, and numbers the rare ones by their row. A first version renumbered them in a map for each 6M rows, and so was no function of the row alone.

**CPU.** We meant to hold a worker to a sixteenth of Lambda's CPU. But it uses 1.2 to 1.7 s where a sixteenth of the slice's is 0.6, since its start, its requests and its buffers
do not shrink. It gets twice its part. Without any limit, `2GiB` and `fast` would hide that the CPU is what holds them back.

## Against real time

Sixteen such workers on four cores, two runs at each factor. A run counts as short of CPU if the cores were 90% busy for over a tenth of it.

| Factor | Seconds | Cores full for |
|--:|---|---|
| 1, which is real time | 14.6, 14.3 | Half of the job, so both were marked |
| 2 | 13.6, 13.4 | None |
| 8 | 13.7, 13.9 | None; the second was marked, as tests ran beside it |

So factors with CPU to spare agree within 0.5 s, and a run that is marked may be a second too slow. With the cores full throughout, 64 workers took 16.5 s for 14.6.

## 46f0165c

One run of each side, on the same tables and on four cores of a busy machine. All were verified.

| Side | Factor | Seconds | Rounds, s | Output, MB | Forwarded, MB | Requests a worker (refused) | Cores full for |
|---|--:|--:|---|--:|--:|---|--:|
| `flat` | 6 | 14.6 | 12.0 | 343 | 99 | 34 (1) | 6% |
| `burst` | 10 | 11.2 | 7.4, 0.9 | 343 | 99 | 51 (10) | 15% |
| `faults` | 6 | 17.2 | 12.9, 1.4 | 343 | 100 | 43 (1) | 7% |
| `2GiB` | 6 | 17.1 | 14.3 | 390 | 97 | 33 (1) | 0 |
| `fast` | 12 | 9.8 | 5.7, 1.4 | 400 | 199 | 51 (10) | 0 |
| `1000` | 45 | 22.0 | 18.7 | 348 | 197 | 31 (0) | **82%** |

The planner takes Zstandard for `flat`, which it does not on the slice, whose workers share cores. On `fast` it does not compress what workers exchange.

## On 1,000 workers

The job ended with an exact answer, in one round and with nobody replaced. It needed 61 GB. **Its 22 s are no estimate of the main job,** for two reasons.

- **It was short of CPU.** A worker used 2.2 s for a sixty-fourth of its rows, nearly all of it for calls and links. The run needs about 300 cores in real time, and had the worth of 180.
- **What goes by the pair does not shrink.** A reply has some hundreds of bytes, so it hardly compresses and its headers count. Scaled up, an uplink carried 875 MB, where it has 613 on 64 workers and should have about 660.
  That alone adds about 3 s.

The two ends did not grow: the round opened 2 s after the first event, and publishing took 0.7 s. All links of the grid were up 1.5 to 3.2 s into the round.

Two things are not slowed with the clock. Go's scheduler monitor polled in real time, and took a third of the CPU at a factor of 70; the overlay slows it too.
The kernel repeats a SYN after one real second, which nothing short of BPF can change. So punching loses less to a dropped SYN than it would, and sends more of them.

## Short lives at 46f0165c

[The manual](../docs/benchmarks.md#short-lives) describes both jobs. They ran in real time, beside each other and beside runs of the model, on four cores.

| `lifetimes` | Life, s | Seconds | Rounds | Workers replaced |
|---|--:|--:|--:|--:|
| `clean` | | 172 | 1 | 0 |
| `2` | 85 | 187 | 6 | 24 |
| `5` | 34 | 248 | 13 | 88 |
| `10` | 17 | 340 | 25 | 200 |

We had sized the clean run for 100 s, which is what its uplink needs. It took 172 s in each of three runs: as long as its downloads and its uploads one after the other. So the lives are parts of the same version's clean run, and not fixed.

`lives:clean` took 193 s and read 2.1 GB. `lives:all` took 707 s in 14 rounds, redid two, and read 10.0 GB. Both took the shuffle plan, and shared their four cores, which the planner allows for.

## The slice at 021c6009

Three runs on an idle machine. A worker wrote 369 MB, or 316 with `--any-order`. Its uplink alone needed 6.4 s.

| Side | Seconds | Requests a worker |
|---|---|--:|
| `flat` | 10.6, 10.6, 10.9 | 36 |
| `burst` | 9.0, 9.8, 9.3 | 41 |
| `2GiB` | 11.2, 11.6, 12.4 | 36 |
| `any-order` | 9.7, 10.0, 10.7 | 36 |
| `recheck`: with `--recheck always` | 12.6, 13.4, 13.1 | 43 |

## b812d21a against 0.1.0

Three runs in turns on an idle machine, first of the model and then of the slice.

| Side | Has | Seconds | 0.1.0 | Output of a worker, MB |
|---|---|---|---|--:|
| `flat` | Links of 625 Mbit/s | 12.1, 11.7, 12.8 | 14.9, 14.5, 15.0 | 323 |
| `burst` | Lambda's burst of 300 MiB too | 10.6, 10.4, 8.3 | 9.3, 10.5, 10.6 | 322 |
| `faults` | A silent death, and a link that falls to a tenth, both half way | 14.1, 14.3, 13.8 | 17.6, 17.1, 17.4 | 323 |
| `2GiB` | Workers with that memory's CPU | 15.0, 14.7, 14.3 | 18.5, 18.1, 17.3 | 323 |

| Side | Seconds | 0.1.0 | Output of a worker, MB | CPU of all, s |
|---|---|---|--:|--:|
| `flat` | 12.9, 11.6, 10.8 | 17.8, 11.9, 12.4 | 305 | 152 |
| `burst`: with Lambda's burst of 300 MiB | 12.0, 12.1, 10.8 | 12.8, 11.7, 9.4 | 368 | 138 |
| `2GiB`: with that memory and its CPU | 13.7, 13.9, 12.0 | 12.9, 12.8, 12.9 | 305 | 152 |

The model's `flat`, `faults` and `2GiB` each take 0.81 of the time in the median, and `burst` 0.99.

- **Shortcuts are most of the gain.** At b7fa478f, `flat` took 14.9 and 15.2 s on the grid, and 13.0 and 13.4 s with them. A worker forwards about 12 MB in place of 100.
- **`burst` waits for the store's stalls.** Its runs had three, two and one rounds, and took 10.6, 10.4 and 8.3 s. A stalled upload should cost its piece, and not a round.
- **The slice is short of CPU,** so smaller output buys it nothing. On `2GiB`, Zstandard raised the CPU time from 130 to 152 s, and the median time by 6%. With the burst, `--codec auto` still takes Snappy there.
- **`model:1000` could not judge shortcuts.** It took 23.2 s on the grid and 22.6 s with them, in one run each of b7fa478f. Both were short of CPU.

## 6525b85a against 0.1.0

[The past benchmarks](past-benchmarks.md#the-model-and-the-slice-at-6525b85a) have the runs. In each turn 0.1.0 ran first, and 48 GB of the fresh machine's memory had been touched before the first.

| Figure | Goal | Median | |
|---|--:|--:|---|
| The model's `flat`, over 0.1.0 | 0.78 | 0.77 | Met |
| The model's `burst` | 0.65 | 0.95 | **Missed** |
| Seconds that the model's faults add | 1.5 | 1.1, where 0.1.0 has 2.5 | Met |
| The slice's `flat`, over 0.1.0 | 0.78 | 0.91 | **Missed** |
| The slice's `burst` | 0.62 | 0.90 | **Missed** |
| The slice on 2 GiB, over 8 GiB | 1.05 | 1.01 | Met |
| A worker's output on the slice, MB | 305 | 305, but 367 with the burst | Met on the flat link |
| The slice's CPU, over 0.1.0 | 0.6 | 0.72 | **Missed** |
| The largest worker's peak memory, MB | 600 | 686, and 961 with the burst | **Missed** |

- **Further rounds were not all that held `burst` back.** It now has one round in every run, and its median is still 9.5 s. The cores were not full.
- **Requests rose on the flat link:** from 34 to 38 a worker on the model, and from 37 to 47 on the slice.

## 95214539 against 0.1.0

[The manual](../docs/benchmarks.md#the-model) has the runs, which were made as those of 6525b85a. Shortcuts are [no longer the default](one-hop.md).

| Figure | Goal | Median | |
|---|--:|--:|---|
| The model's `flat`, over 0.1.0 | 0.78 | 0.88, and 0.78 with shortcuts | **Missed** |
| The model's `burst` | 0.65 | 0.84, and 0.76 with shortcuts | **Missed** |
| Seconds that the model's faults add | 1.5 | 2.9, where 0.1.0 has 2.1. With shortcuts, 0.5 | **Missed** |
| The slice's `flat`, over 0.1.0 | 0.78 | 0.88 | **Missed** |
| The slice's `burst` | 0.62 | 0.90 | **Missed** |
| The slice on 2 GiB, over 8 GiB | 1.05 | 1.04 | Met, but single turns had 0.92 to 1.21 |
| A worker's output on the slice, MB | 305 | 305.5, and 305.0 with the burst | Within 0.5 MB |
| The slice's CPU, over 0.1.0 | 0.6 | 0.75 | **Missed** |
| The largest worker's peak memory, MB | 600 | 649, and 910 with the burst | **Missed** |

- **The second hop costs 1.4 s on the flat link,** and 0.7 s with the burst. [The main job's seconds](the-main-jobs-seconds.md) has the rest, measured with shortcuts.
- **On the grid, the faults cost far more than with shortcuts.** We guess that the dead and the slow worker also hold up what they forward, but did not trace it. The grid's runs had the busier host, too.
- **The slice spends 3.4 to 4.2 s outside its round** on the flat link, as 0.1.0 does. The round itself takes 6.8 s for 8.4.
