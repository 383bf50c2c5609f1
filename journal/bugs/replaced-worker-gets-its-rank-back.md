# A worker that had been replaced got its rank back from the next coordinator

**How it showed.** An independent review cut a worker off until it was replaced, and then killed the coordinator, the rendezvous and every worker
that knew of it. The next coordinator adopted the replaced worker and saved its checkpoint, against promise 4.

**Cause.** Between two saves, only living workers remembered an eviction, in their [revocations](../tickets-and-revocations.md).

**Fix.** A rank gets a new holder only once the log bars its earlier ones (`internal/coordinator/machine/bar.go`). That also holds for a spare, and for a rank whose
worker a new coordinator has never seen. The entry is written while the successor starts, and one entry bars all who were evicted while the one before was
being written. Since the log is the fence too, a coordinator that has been superseded can no longer replace anybody.

**Test.** `TestAReplacedWorkerIsBarredThoughEverybodyWhoKnewHasDied`, and the others in `bar_test.go`. The simulator now requires that no coordinator takes
a worker older than one that was admitted before it took over.

**Cost.** The log's format is version 5; version 4 is still read. Deaths and handovers add entries, which a takeover has to read. A spare waits for one write to the
store, and so does the successor of a worker from before a takeover, after it has arrived. While the store takes no writes, nobody is replaced.

**Review.** Two workers were killed as the store began to refuse or hold all writes. The job finished after 50 s of either, and after 75 s of held writes. After a
minute of refusals [it failed](death-in-a-long-outage.md), which is fixed. The added entries [made takeovers too slow](long-log-outlasts-the-workers.md), which is fixed.
