# In a job of two workers whose relays could not be reached, a lossy worker stalled the job.

**How it showed.** An independent review found it. With the relays cut off and one worker losing half of its packets, a job of a few seconds had not ended after 400 s, in two runs of two.
Before there were [probes](lossy-broadcast-replaces-healthy-workers.md), it took 57 and 78 s.

**Cause.** Each worker reports the loss on its best link. With no relay that was the same link for both, so the whole network seemed lossy alike, and nobody was replaced.

**Fix.** A relay that answers no probe is not counted as a link, and a worker that none answers says so. Its loss is then no evidence about the network, and the two ends are replaced in turn. The job took 38 and 113 s.

**Test.** `TestTheLossOfOneLinkIsNotTheWholeNetworks` in `internal/coordinator/detector`, and `TestARelayThatDoesNotAnswerIsNoSecondLink` in `internal/net/mesh`.

**Cost.** One more field in a heartbeat. The healthy worker may be the first to go, since nothing tells the two apart.
