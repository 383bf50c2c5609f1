# The deaths of all workers cost a takeover

If all workers died at once and no connection was closed in order, a healthy coordinator resigned, and the round's checkpoints and milestones were made again.

**Found by** one failure of our own fault run `buckets-all-workers-killed-anti-join-on-the-grid`: "buckets were saved 15 times". The output was exact.

**Cause.** A coordinator that hears no worker takes itself to be cut off. A killed process usually closes its connection, which is taken for its death. But its kernel sends a reset instead if a message is unread,
and a reset may be a NAT's doing. In the record all eight were killed and none was evicted. That they had unread messages is inferred: freezing them for 0.7 s before the kill gave the same failure, and so did killing them silently, also on 08eb69c1.

**A wrong guess.** We first blamed `mayBeCutOff`, which counts failed launches. The record has the resignation after 5 s, which is the detector's verdict.

**Options.**

| Option | Why not |
|---|---|
| Ask the platform whether the workers have ended | Only the lab can tell. Lambda does not |
| Take the resets as proof that packets arrive | Workers also reset their connections to a coordinator that can hear and not send. And silent deaths send none |

**Fix.** Once all workers are silent, the coordinator launches one more. If any worker completes a handshake after that, the network works both ways, and the silent ones are replaced. If none does, it resigns when it did before.

**Cost.** One invocation for each such silence, and one more every 5 s. If that worker's cold start takes over 3.8 s, or the quota has no place for it, there is still a takeover.

**Tests.** `TestACoordinatorThatANewWorkerReachesReplacesAllWhoAreSilent`, and the stories `silent-deaths-of-all` and `unread-messages-as-all-are-killed` in test/faults, for a join and for a program.
`TestACoordinatorThatHearsNobodyResigns` now also expects the launch.
