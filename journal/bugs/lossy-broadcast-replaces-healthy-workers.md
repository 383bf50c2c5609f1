# The rule for links that deliver next to nothing replaced healthy workers, in a broadcast and in a job of two.

**How it showed.** A review of [the fix for lossy workers](lossy-worker-stalls-a-program.md) found it. With one worker of four losing half of its packets in a broadcast, the worker that sent to it was sometimes replaced first. With two workers, the healthy one was, in three runs of three.
With 25% loss at all four workers, two or three were replaced, in three runs of three.

**Cause.** [The rule](lossy-worker-stalls-a-program.md) knew only which links were stuck. A bad link looks the same from both of its ends, so if it was the only busy one, the older worker went.
And a broadcast leaves most links idle. They were never stuck, and so passed for better.

**Fix.** Once a link has been stuck for 3 s, the coordinator has every worker probe three of its links, or the relay if it has not two. Each reports the loss on its best, which is no peer's fault.
The blame goes to the end whose probes fail. If everybody's do, nobody stands out. In 45 runs with one worker losing 25 to 60% of its packets to peers and relays, with two, four and nine workers, no other was replaced.
With loss at all four, none was in seven runs.

The probes also mend a delay. A lag used to fade while the bad worker's links were down, so `TestALossyWorkerOfAnyProgramIsReplaced` took from 20 to 92 s. It now grows while the probes fail, and eight
runs of that job took 31 to 44 s at a load of about 140. What still varies is meant to: every 64 KiB that gets through takes a second off the lag, and the wait is four leases, which grow with the load.

**Test.** In `internal/coordinator/detector`, `TestOfTheOnlyBusyLinkTheEndWhoseProbesFailIsReplaced`, `TestIdleLinksAreNoBetterIfTheirProbesFailToo`, `TestAWorkerWhoseProbesFailIsNotExcusedWhileItsLinksAreDown`
and `TestOfTwoWorkersTheOneThatIsCutOffFromTheRelayTooIsReplaced`. `prober_test.go` in `internal/net/mesh` has the probes.

**Cost.** The protocol's version is 8. While links are stuck, a worker sends twelve small frames a second. The job that is lossy everywhere now takes 460 to 525 s, about as long as before there was any such rule.
It used to take about 100, because the lab's new workers have no loss.

**Open.** If only the path between two workers is bad, and both reach every third party well, nothing shows which end the fault is at. They are then replaced in turn, once each in a round.
The same goes for loss between all workers [that no relay confirms](most-workers-lossy-are-kept.md).
So they are in a job of two whose path drops large packets only on the way in, since a relay answers no probe with a large one: `TestGapOfTwoWorkersTheHealthyOneGoesFirstIfTheProbesShowNothing`.
That job took 40 s, where one of four workers took 25. Having the relay answer so has not been tried.

**Review.** An independent review found [a job that stalled beside a dead relay](dead-relay-spares-a-lossy-worker.md), and [two ways in which a slow job still lost workers](slow-job-is-restarted-again-and-again.md).
Every worker also probed the first three of its neighbours, so on the full mesh those three stood for the whole network. Each now has its own: `TestWorkersDoNotAllProbeTheSameFew`.
`TestEveryWorkerIsAskedToProbeWhileALinkIsStuck` and `TestAWorkerProbesForAsLongAsItsCoordinatorAsks` follow the request from the coordinator to the mesh.
A path that dropped large packets on the way in cost the right worker alone in broadcasts on four and nine workers, and in a join on 400, where all the other 399 reported their probes.

**Tries that failed.** Sparing a poor network only while under three quarters of its probes fail. With 25% loss at both ends of a link over four fifths do, because one that is lost holds up the next.
