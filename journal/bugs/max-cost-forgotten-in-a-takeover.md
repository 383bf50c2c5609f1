# Each takeover forgot what the job had cost, so `--max-cost` did not stop it

**How it showed.** An independent review killed the coordinator of a job with short-lived workers every 5 s. It was still running at several times its limit,
and its report was short too.

**Cause.** A new coordinator began with the usage at the last resume. It could not begin with the last entry's, since adopted workers report all that they have
used, and would count twice.

**Fix.** An entry also says which part of the usage is that of living workers. The next coordinator begins with all of it, and takes out of that part what each
adopted worker reports. [Evictions are logged](replaced-worker-gets-its-rank-back.md) now, so every worker that ends is soon in some entry.

**Test.** `TestATakeoverCountsEachWorkersUsageOnce`.

**Cost.** One more field in an entry.

**What is left.** The command [passes on what was not logged](cost-of-an-outage-is-not-counted.md), but [a standby may miss that](workers-that-nobody-can-tell-of.md). A lost
coordinator's own requests are missed too.

**Review.** A worker that finished while there was no coordinator may deliver its checkpoint before its first heartbeat. A save at that moment logged its usage as
that of a worker that had ended, and a second takeover counted it twice. It now stays with the living until it has been heard:
`TestASaveBeforeAnAdoptedWorkersFirstHeartbeatDoesNotCountItTwice`.
