# On a grid with a short last row, some frames were dropped every time although every route was up.

**How it showed.** An independent review built a grid of 21 in which some pairs cannot punch. No frame from rank 20 reached rank 1, and nobody reported a missing route, so a job would hang until `--round-timeout`. It also saw 447,713 Loss frames at one rank.

**Cause.** A frame may cross six links: three to the corner, and three from there. A worker that forwarded along the sender's column chose a corner of its own, in its row, which made a third leg. And a Loss frame that ran out of hops was reported with another, whose answer went the same way.

**Fix.** A forwarder prefers the corner on the axis that the frame came along (`Table.NextAlong`). It takes the other only while it lacks a route, which it reports. A Loss frame that runs out of hops is dropped without a report.

**Test.** `TestAForwarderKeepsToTheSendersCorner` and `TestALostLossFrameCausesNoOther` in `internal/net/mesh`. `TestEveryFrameArrivesWhicheverPairsCanPunch` runs an all-to-all on random graphs.

**Cost.** None.
