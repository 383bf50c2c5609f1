# One flush of the gateways while workers started got healthy ones replaced

A new worker whose gateway forgot its first connection waited 10 s for an answer that could not come, and the coordinator replaced it after 2.5 s.

**Who found it.** An independent audit of the fault tests, from an excuse that one of them made for this order of events.

**How it showed.** A join on 8 workers with a flush at the first `admitted`: in 7 of 16 runs, 1 to 5 workers were evicted, and in 3 more, workers started 5 to 10 s late.

**Cause.** A worker that awaited its handshake or its welcome sent nothing, so its kernel could not find out that the path was dead. And it dialled no second time meanwhile.

**Fix.** [Every path is proven by an answer](../proven-paths.md). The worker keeps the path under test while it waits, and dials again when its kernel gets no acknowledgements.
The coordinator knows the second hello by the worker's key, since the ticket may have led to another rank, or to a place among the spares.
A worker that waits for a long plan had the same fault, and gave up after 30 s.

**Tries that failed.** None was built. Dialling again after a second without an answer would have all workers do so whenever the coordinator is still planning.

**Cost.** A worker that waits sends a small packet each 0.4 s, or each second in the handshake. One that is answered sooner sends none.

**Test.** `TestAWorkerDialsAgainWhenAGatewayForgetsItsFirstConnection` and `TestASlowCoordinatorIsDialledOnce` in `internal/worker`,
and `TestAWorkerWhoseAnswerWasLostGetsItOnANewConnection` in `internal/coordinator/machine`.
