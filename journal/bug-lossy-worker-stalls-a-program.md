# A worker that lost half of its packets stalled a Python program until the end of its life.

**How it showed.** In an independent review, a round that exchanges 8 MB had not ended after 70 s.

**Cause.** As with [a path that drops large packets](bug-links-that-drop-large-packets.md), its links kept coming up, so nothing was reported. Unlike those, they deliver a trickle, so "nothing has arrived" would not find them.

**Fix.** The same rule, which compares what the job moves with a least rate. A trickle costs a worker only if a few workers account for nearly all of the time for which links were stuck. So a job whose network is poor everywhere is left to crawl. [The protocol](../docs/protocol.md#who-has-failed) has the rule.

**Test.** `TestALossyWorkerOfAnyProgramIsReplaced` in `test/faults`, and `starvation_test.go` in `internal/coordinator/detector`.

**Cost.** With two workers, a bad worker cannot be told from a bad network, so the healthy one may be replaced first. The wait doubles each time. A job that crawls alike on all links ends only by finishing, or by `--round-timeout`.
