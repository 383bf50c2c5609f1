# The seconds of a fault

**Problem.** One fault should cost 3 s, and three slow links 5. At a440307d, `bench/run faults` had these medians over a clean run of 10.5 s:

| | Early | Half way | Late |
|---|--:|--:|--:|
| A slow link | 6.2 | 3.3 | 2.8 |
| A silent death | 3.9 | 3.1 | 3.4 |
| Little CPU; no store; a freeze | | 3.3; 2.7; 2.4 | |
| Three slow links; five deaths | | 5.5; 5.1 | |
| A death every 2 s | 17.2 | | |

## Much of that was the measuring

Four faulty runs had shared a host that was short of CPU, while the clean one ran alone. Three at a time on a quiet machine, and before any change below, a death cost 1.5 to 2.0 s,
a slow link half way 2.2, and three 4.4. Only a slow link in the build missed, with 5.2. [The benchmarks](past-benchmarks.md#what-one-fault-cost) have today's figures.

## Where they go

We had each rank note when it reached each wave, and when it first doubted another.

| Part | Seconds |
|---|---|
| The first round: noticing, and loading a bucket, less the uploads in hand | 0.5 to 0.9 |
| The leftover round | 1.3: 0.6 to fetch whole row groups, 0.15 to ask, 0.2 to encode and 0.3 to upload. On the slice, 1.0 |
| Publishing twice the files | 0.1 to 0.3, and on the slice about 0.7 |

## A slow link in the build

| Step | Why it took long | Now |
|---|---|---|
| The slow maker was doubted at 4.6 s, though all others had answered by 2.2 | The wait was doubled, and most of it is the download that all makers share | Only the time from the quickest sibling to the last is doubled |
| Answers came 1.8 s after the build | The slow rank's second servers need its morsel too. They asked it first, and waited as long as making that takes | A rank that has turned to a second maker once does so at once |

Together these took the job from 14.7, 15.5 and 17.0 s to 13.4, 13.4 and 14.3, in turns. Clean runs took 10.3 and 10.1. We did not time them apart.
In those turns the deaths took 0.1 to 0.5 s longer than before. We know of no cause but chance.

On four workers at 8 Mbit/s, the first made clean shuffles ask twice in 3 runs of 13, against none. So it needs eight makers.

Downloads [before the plan](downloads-before-the-plan.md) then fetched a probe file beside a rank's part of a shared build file. The clean build ended at 3.4 to 4.1 s, with second copies. Without that file it ends at 2.2 to 2.4, with none.

## Two waits that grow with the ranks

Neither shows on 16 workers, and we have not timed them on more.

- All ranks saved their match flags only when the last had finished, so the round ended with the slowest of a thousand writes. A rank now saves them while it waits, once it lacks only the keys of ranks that it doubts.
- The successor of a worker that had finished loaded nothing until the leftover round. On 96 workers, all askers then waited over a second for it. It now begins at once.

## Tried, or weighed

- **Half the wait for a maker.** It would gain 0.5 s. But those clean shuffles asked twice in 14 runs of 26, so we took it out.
- **Taking a doubted maker for a late owner, even if it wins.** If it wins today, its answers are doubted about a second later, and that is what is left of the miss. But on 1,000 workers nine doubts in ten are needless, and each would have 16 ranks fetch a bucket.
- **Doing a dead rank's rows within the round.** The download would be hidden, which is about 1 s. But its buckets must still be told the keys that they missed, in a round of 0.3 to 0.7 s, unless it died before the first wave. Workers would also need the row groups of each other's shares. We did not build it for half a second.

## What is left

- **Why 1,000 workers took two leftover rounds.** Five runs on 96 and 128 workers, with late deaths and a slow link, had only one. On 128, at a load of 300, a link that was slow from the start put the first answers off by 6 to 10 s. We did not find out why.
- **A death every 2 s has a long tail:** 21, 24 and 30 s. A round of 1.3 s is hit more often than not, then waits 1.5 s for the verdict, and ranks that wait to hear the dead one's keys may die meanwhile.
- **A leftover round costs more than the planner says:** 1.3 s against 0.8, since the other ranks fetch whole row groups. That may be why two of six runs without a fault, on a grid of 14, had one. None of 65 clean shuffles on four workers did.

## Every side, at c1d7d335

Seconds of three turns, with four labs at once. A clean job took 10.3 in each. The host withheld almost nothing in the first turn, but a fifth and a quarter of the cores' time in the others.

| | Early | Half way | Late |
|---|---|---|---|
| link | 15.2, 13.9, 16.3 | 12.8, 12.9, 14.7 | 12.9, 12.0, 14.6 |
| 3links | 18.4, 17.3, 20.6 | 13.9, 14.3, 17.6 | 13.7, 14.8, 16.3 |
| 4links | 18.4, 17.2, 20.3 | 15.5, 14.8, 17.5 | 15.4, 14.8, 16.8 |
| cpu | 11.9, 12.7, 14.9 | 11.8, 13.1, 13.8 | 10.4, 14.8, 14.8 |
| loss | 12.0, 16.9, 16.1 | 11.8, 14.9, 14.2 | 12.1, 15.3, 14.9 |
| death | 12.1, 14.3, 15.5 | 12.3, 15.0, 15.9 | 12.4, 14.6, 15.7 |
| 5deaths | 16.4, 17.8, 18.3 | 14.6, 17.8, 18.1 | 17.5, 18.4, 20.1 |
| every2s | 33.0, 45.1, 38.6 | 21.3, 28.3, 31.6 | 15.6, 23.8, 19.4 |
| freeze | 11.7, 12.7, 14.1 | 12.1, 14.5, 14.7 | 11.8, 14.3, 15.7 |
| nostore | 12.7, 16.2, 17.9 | 12.1, 13.8, 15.7 | 11.7, 12.5, 13.0 |

This is worse than the figures above. Even the first turn misses the aims for links that are slow early, for four links, for five deaths early or late, and for a death every 2 s from the start.
And a host that does not slow a clean job at all may double what a fault costs, though the clean side ran first in each turn and may have been spared.
