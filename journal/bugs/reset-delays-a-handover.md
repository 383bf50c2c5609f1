# A reset delayed a handover

A dismissed worker whose connection was reset, and not closed, was waited for as if it might come back, so its successor came 2.5 s after the others.

**Found by** our own fault run `the-sample-outlasts-its-workers`, at a load of over 100: "a round was planned again 1 times, not 2". [An earlier failure](fault-runs-starve-each-other.md) looked the same.

**Cause.** A process that ends with a message unread resets its connection. In the record three of eight dismissed workers were evicted 2.2 s after the rest, which is the wait for a worker to connect again.
The next attempt was then saved without any draws, which is allowed, and so was not planned again.

**Fix.** Any end of a dismissed worker's connection frees its rank.

**Cost.** If a NAT sent the reset, the successor is launched while the old worker still has its place in the quota, and may wait for that.

**Test.** `TestOldWorkersHandOverTogetherAndAreReplacedOnlyOnceGone`.
