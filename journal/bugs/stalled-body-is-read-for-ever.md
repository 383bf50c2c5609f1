# A ranged read never ended if every reply had its headers and no body

**How it showed.** An independent review had a store answer so. A read made 1,803 requests in an hour of the fake clock, and a join and a `--dry-run` were still waiting after 300 s. With `--round-timeout 60s` the job failed then, and named no object. 80a9933 does the same.

**Cause.** Each hedge ends the try before it as a loser. So no try counts as failed, and the minute after which a call gives up never begins.

**Fix.** A try that a hedge displaces counts as failed, so the minute begins, and only progress begins it again. After four such tries without progress no more hedges are sent.
The same cause kept a read from ever ending if each body came three seconds after its headers, and such a read now succeeds.

**Test.** `TestARangedReadEndsIfEveryReplyStallsAndSucceedsIfItOnlyPauses` in `store`.

**Cost.** A read whose replies have stalled five times in a row waits 4 s or more for its next try, not 2 s.

**Tries that failed.** A hedge took the buffer over only with its first byte. That does not help if a reply brings one byte and then pauses.

**Review.** Without hedges, the last try began after about 31 s and was cut off after the minute. So a read no longer outlasted 35 s in which every body stalled.
A call that has stopped hedging now makes one more short try before it gives up, which usually takes 4 s, or 10 s for a part. The test is `TestACallOutlastsBodiesThatStallForUnderAMinute`.
