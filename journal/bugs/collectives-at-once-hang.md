# A Go step that began a collective during another hung its job

**How it showed.** An independent review called `AllReduce` from two goroutines, and `Barrier` inside an `AllToAll`. Both break the rule of one at a time. The jobs had said nothing when they were stopped after 50 s.

**Cause.** The second operation took the place of the first one's streams, so the first never ended. All ranks had made the same calls, so comparing those showed nothing.

**Fix.** A rank that begins an operation while the last one still waits for a stream, or has batches to read, fails the job, and names the rule. Calls of one kind that do not overlap, but whose order differs between ranks, cannot be told from right ones.

**Test.** `TestACollectiveInsideAnotherFailsTheJob`.

**Cost.** None, since [a collective after one that failed](collective-after-an-error.md) is told from an overlap.

**Tries that failed.** Redoing the round, as for other failures of the exchange. That went on without end, or until the calls happened not to overlap and each sum got values of the other.
