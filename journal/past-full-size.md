# The main job at full size

These runs are from before the join was redesigned. [The scale model](past-runs-on-machines.md#what-it-showed) has later ones.

6,000,000,000 x 900,000,000 rows on 1,000 workers behind NAT, on 64 test machines of 8 cores: 316 GB in, 5.4 billion rows and 344 GB out,
**committed in 89 seconds** by the median of 3 runs, and verified. That misses the aim of a minute. Every run is in
[machines.json](../bench/results/machines.json), the command in [machines.md](../docs/machines.md), and the way here in
[the journal](full-size-again.md). None of this ran on AWS.

![Where the time goes](time.svg)

## The runs

In this order, on the same machines and tables. Plain TCP is what `bench/tcpprobe` sent from a machine to all others just before.

| Run | Seconds | Plain TCP, MB/s: slowest / median machine | Replaced | Verified |
|---|--:|--:|--:|---|
| The previous version, 4fce672 | 303.3 | 149 / 218 | 9 | yes |
| 060a95e | 88.9 | 148 / 242 | 0 | yes |
| The previous version, 4fce672 | 287.8 | 139 / 216 | 45 | yes |
| 060a95e | 86.8 | 170 / 255 | 0 | yes |
| The previous version, 4fce672 | 259.9 | 172 / 235 | 26 | yes |
| 060a95e | 101.3 | 131 / 206 | 0 | yes |
| With `--cloud aws` | 91.8 | 168 / 253 | 0 | yes |
| That, with ten silent deaths and a worker on a tenth of its CPU | 88.1 | 171 / 255 | 11 | yes |
| `--exchange store` | 104.3 | 180 / 261 | 0 | yes |

| Aim | Result | |
|---|---|---|
| At most 0.6 of the previous version's median | 0.31 | Met, but see below |
| Under a minute | 89 s | **Missed** |
| No healthy worker replaced in a clean run | 0, 0, 0 | Met |
| The model makes it at most 1.3 times as long | 1.03, in one run | Met |
| Deaths and a slow worker add at most a quarter, or 10 s | -3.7 s, -4%, in one run | Met |

**The ratio flatters us.** On an earlier set of machines, whose network was about half as fast again, the first version took [112 to 124 s](past-full-size-first.md). On this
one it needed over a minute for its first round alone, and replaced workers that we had not harmed. Against its earlier figure we are at 0.78.

**How this differs from production.** Workers have 3 GiB, not 8, and under half a core, not 4.6. The store, SeaweedFS, keeps one unsynced copy and runs on the same
cores and links. One machine has its metadata and the coordinator, and no workers. The machines are virtual, some are much slower than others from minute to
minute, and their traffic passes through a tunnel that uses their own cores. The job moves 950 GB between them, the grid's second hop included, which is 62 s at the median machine's plain TCP rate.

## Workers as functions would be

Four workers of 8 GiB and 625 Mbit/s to a machine, each with the main job's share, at cc7d2c7. The store is on the same machines, and answers at once. All were verified.

| Workers | Machines | Seconds | Against 16 | Plain TCP, MB/s: slowest / median |
|--:|--:|---|--:|--:|
| 16 | 5 | 12.2, 12.0, 11.9 | 1.00 | 255 / 271 |
| 64 | 17 | 16.2, 17.5, 16.8 | 1.40 | 204 / 242 |
| 250 | 64 | 26.7, 22.6, 21.6 | 1.88 | 126 / 191 |

The aim was 1.3 at 250, and is **missed**. Four workers and the store's side of their bytes ask more of a machine than it carries, and it carries less the more machines there are.
The slowest machine's rate halves from the first row to the last, so these runs cannot tell how much of the growth is ours.

**A projection, not a measurement.** Each fourfold step added about 5 s, which gives **28 s for 1,000 functions** on a store like this one. One prefix of S3 would add up to 8 s, going by
[64 workers under its limit](share-cache.md). If instead the growth is all the test machines', it is 12 s and that, so about 20 s.

| At list prices, for 20 to 36 s | Lambda | S3's requests | Together |
|---|--:|--:|--:|
| Workers of 8 GiB | $2.70 to 4.80 | $0.11 | $2.80 to 4.90 |
| Workers of 2 GiB, which were [as fast on one machine](../docs/production.md) | $0.67 to 1.20 | $0.11 | $0.80 to 1.30 |

[Data transfer](../docs/lambda.md#what-data-transfer-may-add) may add more than either.

## Faults of whole machines

At cbae6e7, one run each, under the model of AWS. Five machines of 4 cores: the store, the submitter with its coordinator, and three with four workers each. They joined
20M x 3M rows in ten rounds, on links capped at 64 Mbit/s so that the faults landed in mid-job. The second and third jobs overwrote the one before. The promise checker
judged each from all machines' events and the output; the store's requests were not recorded.

| Join | Faults | Seconds | Replaced | Violations | Verified |
|---|---|--:|--:|--:|---|
| Full, by lookup | A machine cut off for 15 s, then another in one direction for 15 s | 68 | 10 | 0 | yes |
| Left, by shuffle | A machine of workers paused for 15 s, then the coordinator's for 12 s | 64 | 4 | 0 | yes |
| Right, by lookup | Power loss on a machine of workers, then on the coordinator's; the same command run again | 54 | 4 | 0 | yes |

The store's own machine was not harmed. [The first version's runs](past-full-size-first.md#faults-of-whole-machines) did that too.
