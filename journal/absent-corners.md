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
