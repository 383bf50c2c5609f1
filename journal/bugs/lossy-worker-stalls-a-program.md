# A worker that lost half of its packets stalled a Python program until the end of its life.

**How it showed.** In an independent review, a round that exchanges 8 MB had not ended after 70 s.

**Cause.** As with [a path that drops large packets](links-that-drop-large-packets.md), its links kept coming up, so nothing was reported. Unlike those, they deliver a trickle, so "nothing has arrived" would not find them.

**Fix.** The same rule, which compares what the job moves with a least rate. A trickle costs a worker only if the suspects are few, and the links between the others are far better. So a job whose network is poor everywhere is left to crawl. [The protocol](../../docs/protocol.md#who-has-failed) has the rule.

**Test.** `TestALossyWorkerOfAnyProgramIsReplaced` in `test/faults`, and `starvation_test.go` in `internal/coordinator/detector`.

**Cost.** A job that crawls alike on all links ends only by finishing, or by `--round-timeout`.

**Tries that failed.** Counting all bytes that arrive: a frame starts again on each new link, so a worker that lost 40% of its packets seemed to deliver well for over a minute. Asking that the suspects account for four fifths of the time stuck: two of any four workers do, and with 25% loss on all links two were replaced. Taking 12 s without a byte for a standstill: that job still lost a worker, though the mesh may wait 30 s before it tries a new link.

**Review.** Time in which a step only computed counted towards the 35 s of a standstill, so after a long computation 12 s of stuck links cost every worker. It no longer counts: `TestTimeSpentComputingIsNoStandstill`.
The rule replaced nobody when all workers had 1% of a core, nor when one computed for long while the others sent it 30 MB each, directly or through relays. It did replace two of four workers in a broadcast with 25% loss on
all links: most links are idle there, and so seem far better. That has [been mended](lossy-broadcast-replaces-healthy-workers.md).
