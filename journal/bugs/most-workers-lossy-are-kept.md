# When most workers lost half of their packets, they were kept until the round timed out.

**How it showed.** In an independent review, two workers of three, or three of four, became lossy in a broadcast. The job passed its round timeout of 180 s in two of our four runs.
Before there were [probes](lossy-broadcast-replaces-healthy-workers.md) it had taken 43 to 80 s. The sound root was sometimes replaced.

**Cause.** A worker probed a relay only if it had under two links. All the root's peers were lossy, so its best link was as bad as theirs, and the network passed for poor everywhere.
And over a third of the workers could never be replaced at once while anything trickled, whatever the probes showed.

**Fix.** Every worker probes the relays too, and reports that loss apart. A network counts as lossy everywhere only if the relays confirm it.
A suspect with no good link is replaced, however many there are, while some other worker has a sound one. Where the relays show nothing, the ends of a stuck link get their turns, and once one end has been replaced in vain, all workers at the other ends may go.
Eight runs of the review's job then took 42 to 62 s, and replaced the lossy workers alone. With 25% loss at all four workers, none was replaced for it in five runs. Three took 394 to 585 s, and two were still in their last round after 700.
With no relay, three of four took 57 to 132 s in eight runs. Part of the gain is from [a fix of the sender's window](window-waits-for-a-replaced-worker.md).

**Test.** `TestMostWorkersAreReplacedIfOnlyTheyLosePacketsToTheRelay`, `TestLossThatNoRelayConfirmsIsNotTheWholeNetworks` and `TestWorkersThatAllLoseAlikeToTheRelayTooAreKept`
in `internal/coordinator/detector`, and `TestTheRelayShowsThatAWorkerWithOnlyBadPeersIsSound` in `internal/net/mesh`.

**Cost.** Once a link has been stuck for 3 s, every worker connects to the relays, and sends each four small frames a second while that lasts. In a heartbeat, `relay_loss` takes the place of `loss_of_one_link`.
If all workers lose packets to each other, and there is no relay or they reach it well, a broadcast can cost them their places, as it could before there were probes.
Among the workers, that looks just like one sound root with lossy peers, which would otherwise stall the job.

**Open.** With no relay, or loss only between workers, every link has a lossy end, so nothing tells this from a network that is poor everywhere. If the lossy workers' links to each other are stuck too,
nobody stands out and the job is left to crawl. One run of eleven with no relay passed its round timeout so: `TestGapWithNoRelayMostWorkersAreKeptThoughTheyAreLossy`.

**Tries that failed.** Counting the relay as one more link, and trusting the workers' own probes where it showed nothing. A job whose lossy workers reached the relay well still timed out.
