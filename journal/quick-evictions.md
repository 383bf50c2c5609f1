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
[where short waits once did](bug-clean-run-replaces-a-healthy-worker.md).

## Why it lost

Every rank still needs every owner, so each death stops all of them, and steady deaths stop the job. It pays for spares that do nothing, and has no remedy once they or the quota are used up.
It cannot run on fewer workers than it asked for. Second copies have none of these limits, and a wrong doubt costs them only a little work.
