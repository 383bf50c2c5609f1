# A collective that followed one which had failed got the other's batches, or made a passing fault fail the job

**How it showed.** An independent review had an `AllToAll` fail once at one rank, in a step that went on to a `Barrier`, by `defer` or in `errors.Join`. That used to cost the round.
Since [overlapping collectives](collectives-at-once-hang.md) fail the job, so did this. And if a receive function stopped early with an error that the step ignored, the next `AllToAll` received
the batches that were left, and the job succeeded.

**Cause.** The exchange could not tell an operation that was still running from one that had stopped with an error, and it kept unread batches until the attempt's end.

**Fix.** It notes the error with which an operation stops. If the next one finds streams unfinished, the attempt fails with that error, as if the step had returned it. Unread batches are dropped.

**Test.** `TestACollectiveAfterOneThatFailedCostsWhatThatFailureDoes` and `TestBatchesThatWereLeftUnreadAreNotTheNextCollectives`.

**Cost.** None.
