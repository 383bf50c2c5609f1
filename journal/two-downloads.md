# Two downloads on a link that is slower than told

**Problem.** [Reading ahead gave way to the build](the-build-comes-first.md), but once the fill was in, the fetcher again took each overdue download for a slow store, and began another.
On the congested stand-in the downloads then had 5.5 of the link's 8 MB/s, where the pace of the job needs 4.3. The next wave and its answers came late, the uplink ran at 85% until 65 s, and the downlink was nearly idle for the last 20.

## The rule

An overdue download brings a third only if the store is what is slow. Two paces tell:

- that of the build table's download while it had the link to itself, by the client's count of bytes, since some may have come before the round;
- that of the later requests which have ended.

If the first is under half of the link's rate, and the second is under three quarters of the first, the requests share something, and two are enough. Behind a slow store each keeps its pace, and they grow to 16 as before.
Small requests, and those that a fast link needs, are not held back, since the rule only replaces what happens when one is overdue.

It is wrong for a store that is slow for the build table and slower still for the other. That gets two connections where it had up to 16. We did not time that, nor a slow store.

## What it gains

Seconds, each run listed and verified, on six cores. The stand-ins ran four or five at once. *Before* has all earlier changes together, which had only been timed apart.

| | Before | After | Goal |
|---|---|---|--:|
| `congested:clean` | 101.0, 98.8, 100.3 | 97.4, 96.9, 96.3, 97.8 | 95 |
| `congested:starved` | 110.5, 107.3, 107.6 | 106.5, 108.2 | 110 |
| `bench/slow-machine` with no slow machine: 136 workers on 17 shared links | 40.8, 40.1, 39.8 | 38.1, 39.0, 37.3 | |
| `model:flat` | 13.2, 13.1 | 13.4, and 12.8 and 12.9 with the first wave held back | |
| `model:early-faults` | 16.5, 16.1 | 15.0, and 15.8 and 15.0 likewise | |

In two turns of `bench/run faults`, clean runs took 9.9 s for 9.7. An early slow link added 3.2 for 3.5, and an early death 1.3 for 1.8.
The slice is bound by six cores, so its 16.8 and 21.4 s, for 21.6 and 18.3, decide nothing.

## What lost

**Holding the first wave back** until two thirds of the fill are in. The clean stand-in took 94.8 and 97.4 s with it, but the shared links 44.2, 41.6 and 42.8, probably since a worker has only two waves there. It is in ac973423 and 21d81eb3.

**The pace of the build's requests as a whole,** in ac973423. A share of two files has two requests, which halve each other's pace, so the link seemed sound: 97.8 and 99.1 s.

These are single runs of the clean stand-in, with the first wave held back. Repeats differ by 3 s, so none is shown to be better, and none was committed.

| | Seconds |
|---|---|
| One download, not two | 95.1, 95.9 |
| Nothing is fetched until the fill is in; the same with one download | 99.0; 97.1 |
| Only the first wave is; the same with one download | 98.3; 95.0 |
| That, and at most two waves ahead of the lookup; three | 95.7; 94.3 |

## What stands in the way of 95 s

The uplink needs 76 s. It has nothing to send for the first 10, while the job is planned and the build table comes. Until about 32 s it is two thirds full, since the downlink is full with the fill and the first waves. The last 4 s are the tail and publishing.

- **The stand-in downloads nothing before its plan.** Its 32 build files for 36 ranks are just too large to be given out whole, where 900 for 1,000 are not. That costs it up to 2 s, by estimate.
- **Saving the buckets during the fill** would move 4 s of sending into that gap. But a saved bucket has its pieces in the order of their morsels, by which all holders give the same answers, and they arrive in any order. It needs another format.
