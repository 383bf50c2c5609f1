# An outage in a recut round doomed the job

A job with a row group that is too long for a worker's life failed after an outage of 8 s in its first round, and could not be resumed.

**Found by.** An independent test of outages. Under `--cloud aws` it needed no fault at all.

**Cause.** Recutting was taken to save only time, so one round that made nothing, or was planned again, ended it for good. And the round ended by its own clock, though a worker's life begins with its cold start.

**Fix.** The stretches of such a row group are kept until they are done. They are given up only after two rounds that come to nothing [without a fault](../disturbed-rounds.md), as when a page cannot be read.
A worker also stops recutting after 85% of the life that it has left. A round that made nothing tells the coordinator so, or an endless outage would never reach the timeout.

**Not chosen.** Choosing recuts again when a later round outlasts its workers. Rows have been dealt by then, and the footers are gone.

**Cost.** A long row group that cannot be recut takes one more round to be given up.

**Tests.** `TestARowGroupThatIsTooLongIsRecutUnlessThatFailsWithoutAFault` and `TestRecuttingEndsWithinItsWorkersLife`.
