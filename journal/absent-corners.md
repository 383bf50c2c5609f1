# Corners that are absent or slow

**Problem.** On the grid of 1,000 ranks, each is the corner of about a thousand pairs. Second copies make a slow *owner* harmless, but not a slow corner: an asker would see all 31 ranks of that
corner's column as late, and ask second servers for 500 buckets in place of 16. And a job that runs on 70% of its ranks has no corner at all for 9% of its pairs. The mesh left a corner only
when its link had broken, which takes 2.5 s for a silent death and never happens for a frozen worker or a slow link.

## A pair without a corner

| Option | |
|---|---|
| Number the ranks anew between rounds | The grid is whole again, but every worker needs a new certificate and most need new links. It does not help in the round in which they are lost |
| Punch a link for such a pair | 63 more links a rank at 70%, twice what it has, while the job waits |
| Any neighbour tries its own corners, and passes the frame on if it has none | Needs no knowledge of others. But each try fails in 30% of cases, so 2.7% of those pairs pass the limit of five hops, and two ranks can pass a frame back and forth |
| **The sender picks a neighbour that has a corner** | The coordinator tells all ranks who is absent anyway. Three hops, for 9% of the pairs: 4.5% more bytes |

Only the sender takes a detour. A forwarder that knows less, or more, uses its own two corners or waits, so no disagreement makes a loop.
`TestEveryPairIsWithinThreeHopsWhenRanksAreAbsent` walks every pair of 500 and of 1,000 ranks.

## A slow corner

| Option | |
|---|---|
| A flag on a second request: take the other corner | The first request for every later wave would still wait half a second at the slow one, and the reply has another corner again |
| Watch the credit that a corner returns | It comes only for each quarter of a window, and a corner also holds it while a *receiver* is slow |
| **A ping behind the frames, which the corner's loop answers** | It sees a slow link, a frozen worker and a dead one alike. It shares a write with the frames, at most four times a second on a link that is in use, and [less often on a large grid](calls.md#the-join-on-1000-ranks) |

The limit is relative to the median corner, so a worker whose own link is full avoids nobody. A wrong verdict costs next to nothing, since the other corner is as good.
So it lasts for 10 s: a slow link answers at once when it is idle, and would be tried again in every wave. Collectives cause no pings, because their streams ask again for
whatever arrives out of order.

## Found too late

In [the model](the-model.md), a death and a slow link cost the grid 2.9 s and shortcuts 0.5. We had every worker note its waves, pings and second requests.

| Seconds after the faults | |
|--:|---|
| 0.7 to 0.9 | The coordinator misses the dead worker. Its neighbours leave it as a corner only then |
| 0.6 to 1.1 | Askers lose patience with **every owner behind either corner.** Second servers load about 20 ranks' buckets, where two were needed |
| 1.5, and up to 3.6 | The median neighbour leaves the slow corner, and the last |
| Until 3 | One asker in ten has waves of 1 s for 0.45. Those are the last to end |

A ping through full links takes 0.12 s, so the limit was 0.4 + 3 x 0.12, on top of a gap of 0.35 s between pings. A wrong guess was that a limit so high is needed: in 14,000 pings of a run, a limit of 0.1 s + 3 x 0.12 blamed a sound corner once or not at all.
The margin now has the time for which a corner may hold its answer, which is 0.13 s among 1,000 ranks.

The trace showed a second cause. A slow *owner* often still wins its first race, since its second servers must load. So it is not in doubt, and the next wave waits for it again.
In 0bddccea it stayed in doubt, if it was among the last five of a wave.

| `model:faults` on 32 cores, in turns within each pair of rows, not verified | Seconds | Waits of over 0.55 s for the slow owner | Second requests about sound owners |
|---|---|--:|--:|
| Before | 14.7, 15.0, 14.4, 14.9, 13.9 | 107 | 125 |
| **Corners are left sooner** | 14.0, 14.0, 13.9, 14.1, 15.5\* | 91 | 51 |
| The same | 16.3\*, 14.2, 13.9, 14.3 | 105 | 60 |
| And the doubt stays | 14.3, 13.9, 14.0, 14.2 | 65 | 120 |

An asterisk marks a run whose host withheld its cores. Clean runs between the last row's took 13.1, 13.0, 13.0 and 13.9 s. So the faults now add about 1.1 s.
We reverted the lasting doubt: its gain is within the noise, and where all links are slow, each doubt makes a wave ask twice.

**What is left.** Nobody has answers for 1.3 s after a death: 0.7 to miss the worker, and the rest for second servers to load and answer. The parts in hand cover half of that.
Askers cannot get further ahead, since on the grid the downlink is nine tenths full too. With shortcuts a wave takes 0.2 s, and they do.
