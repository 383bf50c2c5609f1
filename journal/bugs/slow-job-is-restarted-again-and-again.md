# The rule for starved workers undid the work of a slow job that was moving, where new workers could not help.

**How it showed.** An independent review found it. With 25% loss at all four workers of a broadcast, workers were replaced in five runs of eleven. With two workers whose replacements had that loss too, five minutes seldom passed without one.
In the detector's own harness, a path between two workers that only trickled cost ten workers in 20 minutes.

**Cause.** [The rule](lossy-worker-stalls-a-program.md) spares a network that is poor everywhere, unless nothing is delivered for 35 s. But on such a network the mesh's next try can fail too,
and gaps of up to 70 s came by chance. Three of them in a round could have failed the job as hopeless. And the ends of one bad path were replaced in turn for as long as it stayed bad, each time at the cost of the round's work.

**Fix.** While the probes show loss everywhere, and some get through, a standstill is four times as long. Ten runs of ten of the broadcast then finished with all their workers, in 430 to 680 s.
Once both ends of a link are replacements and the probes blame neither, it costs no more workers in that round, unless the job stands still.
A link is also scored by its last 64 probes. With 32, one of two workers that were lossy alike seemed sound now and then, and the other was replaced.

**Test.** `TestAJobThatMovesInFitsOnALossyNetworkKeepsItsWorkers`, `TestALossyNetworkThatDeliversNothingIsHopelessAllTheSame` and `TestAPathThatTricklesCostsEachOfItsEndsOneWorker`
in `internal/coordinator/detector`, and `TestEightLuckySecondsDoNotMakeALossyLinkSeemSound` in `internal/net/heal`.

**Cost.** On a network that passes some probes and no data, the first worker is replaced after 140 s, and not 35.
