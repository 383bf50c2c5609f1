# The rival: evict at the first doubt

**Problem.** One slow link cost a join 12 s, since eviction was the only remedy and had to be sure. Second copies are a new engine. The cheap way would be to keep evictions, hold spares ready, and swap at once.

## What we built

af20621a with three constants changed, and three spares beside the 16 workers (`--workers 19 --spares 3`):

| In `internal/coordinator` | Was | Rival |
|---|--:|--:|
| `straggler.leastPatience` | 12 s | 0.8 s |
| `detector.AckTimeout` | 2.5 s | 1.2 s |
| `detector.minLease` | 3 s | 1.6 s |

The spare does not load the suspect's partition ahead, as the full design would. A partition has about 8 MB here, so that could save 0.5 s of each figure below.

## What it did

`bench/run faults`, three runs on a machine with no other work, five labs at a time. Seconds more than that turn's clean run, of 10.8 to 12.2 s. Every answer was verified.

| Fault | Early | Half way | Late |
|---|---|---|---|
| A slow link | 3.2, 3.5, 5.5 | 3.3, 4.7, 4.9 | 1.8, 2.9, 3.8 |
| Three | | 5.3, 6.1, 6.3 | |
| A silent death | 2.1, 2.2, 3.9 | 1.9, 2.5, 2.8 | 1.7, 2.1, 2.3 |
| A tenth of the CPU | | 1.2, 1.7, 3.3 | |
| No store | | 2.6, 2.6, 2.8 | |
| A silent death every 2 s | **Unfinished after 70 s, all three times** | | |

For one fault it is better than we had guessed, and no run replaced a healthy worker. We did not try it on an overloaded machine or on lossy links, which is
[where short waits once did](bugs/clean-run-replaces-a-healthy-worker.md).

## Why it lost

Every rank still needs every owner, so each death stops all of them, and steady deaths stop the job. It pays for spares that do nothing, and has no remedy once they or the quota are used up.
It cannot run on fewer workers than it asked for. Second copies have none of these limits, and a wrong doubt costs them only a little work.

**For one fault, though, the rival is no slower yet.** [Second copies](past-benchmarks.md#what-one-fault-cost), without spares and on a busier host, cost 6.2, 3.3 and 2.8 s for a slow link, and 3.1 to 3.9 for a death.
They win where it fails: with a death every 2 s the job takes 27.5 to 31.8 s.

## What second copies cost a clean slice

af20621a and a440307d in turns, on a host that was short of CPU:

| | Old, s | New, s | Requests a worker: old; new |
|---|---|---|---|
| `flat` | 14.0, 15.7, 13.2 | 15.7, 15.3, 14.8 | 32 to 33; 37 to 40 |
| `burst` | 11.2, 11.6, 11.4 | 11.8, 12.2, 12.1 | 34 to 39; 39 to 53 |

Second requests were next to none of the bytes. But one of the six runs had a leftover round, which moved 6% more bytes to and from the store.

## What one fault cost before the engine

`faults` at 78410e4: seconds over a clean run of 10.5 s. The goal is 5 s, and 7 for `death` and `nostore`. Those that miss it are bold.
The figures of 159cb22 are of single runs on a busy machine.

| | Early | Half way | Late | 159cb22 |
|---|---|---|---|---|
| `link` | 2.5 (3.9) | 2.8 (4.3) | 2.8 (4.0) | 4, 7, 21 |
| `3links` | 4.0 (5.2) | **5.2** (5.2) | **6.5** (7.4) | 7, 7, 23 |
| `4links` | 4.0 (4.0) | 4.5 (4.7) | **8.3** (9.5) | 20, 7, 24 |
| `cpu` | 2.7 (3.2) | 1.2 (1.3) | 0.3 (0.8) | 0, 1, 1 |
| `loss` | 3.0 (3.2) | 2.4 (2.5) | 1.7 (2.3) | 87, 85, 96 |
| `death` | 3.0 (3.5) | 4.1 (4.2) | 5.6 (5.6) | 5, 7, 10 |
| `nostore` | 2.6 (3.0) | 2.5 (2.6) | 1.2 (1.2) | 65, 68, 79 |

A slow link then took about 2 s to find, and [now takes 12 s or more](bugs/clean-run-replaces-a-healthy-worker.md), which every slow, lossy or storeless worker above would add. It took a replacement 1 s to load the partition, and the leftover round 1.2 to 3 s. The late ones turn slow as the
last answers go out. With no transfer to the store just then, they are found only after those. [The journal](who-is-waited-for.md) has what was tried.

`slice-faults` at 0fd91d1, one run each on a busy host, over clean runs of 12.3 to 13.2 s:

| | `link` | `3links` | `4links` | `cpu` | `loss` | `death` | `nostore` |
|---|--:|--:|--:|--:|--:|--:|--:|
| Early | 2.5 | 3.5 | 5.2 | 11.3 | 3.2 | 2.9 | 1.5 |
| Half way | 3.5 | 4.6 | 6.6 | 8.5 | 2.5 | 3.5 | 3.6 |
| Late | 1.7 | 3.5 | 4.3 | 2.3 | 1.5 | 6.0 | 3.2 |

A worker short of CPU costs far more here than on the small job. It was replaced, early and half way, but we have not traced why that took so long.
