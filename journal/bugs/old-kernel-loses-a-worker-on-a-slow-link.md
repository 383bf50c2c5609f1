# Before Linux 6.15, a healthy worker on a slow link could miss a round and be replaced

The coordinator's kernel could wait over 30 s to resend a round's start, and the worker gave up without ever dialling again.

**Who found it.** Our own test `most-links-are-slow-by-shuffle`, [once](../rare-failures-of-fault-tests.md#a-round-that-never-reached-a-worker). An independent review noted that the fix for that needs Linux 6.15 at the coordinator.

**Cause.** Behind a full queue, large packets are lost and the kernel waits 2, 4, 8 and then 16 s. The acknowledgements of the worker's heartbeats still pass, so the worker took the coordinator for busy.

**Fix.** After 10 s without data a worker dials again, [in its turn](../proven-paths.md). It keeps its heartbeats on the old connection until the new one has had its handshake.

We ran that test with `TCP_RTO_MAX_MS` left out of the control connections by a build overlay. These are the longest waits of a job's workers for a round's start:

| Links | Dials again | Runs | The worst three |
|---|---|--:|---|
| 1 Mbit/s | No | 19 | 21.4, 11.9 and 10.8 s |
| 1 Mbit/s | Yes | 18 | 18.2, 18.1 and 12.3 s |
| 500 kbit/s | No | 16 | 28.5, 18.6 and 11.5 s |
| 500 kbit/s | Yes | 16 | 13.4, 7.5 and 7.4 s |

No worker was replaced in any of them, so they show the margin and not the failure, and they are too few to prove a shorter tail. A new connection crosses the same full queue, and can take 8 s more.

**Tries that failed.** The coordinator could reset a connection on which its kernel backs off. That was not built, since the worker would then be unheard for a whole handshake on that link, and be replaced for it.

**Cost.** A coordinator that is frozen for over 10 s finds up to two calls from each worker when it wakes.

**Test.** `TestAWorkerDialsAgainWhenOnlyTheCoordinatorsKernelAnswers` in `internal/worker`.
