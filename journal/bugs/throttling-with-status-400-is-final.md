# Throttling with status 400 is final

One `400 ThrottlingException` from the store, which is KMS's answer at its quota, failed or refused a job.

**How it showed.** An independent test found it, with a proxy that answered so for 2 s.

**Cause.** The store knew throttling only by the statuses 429 and 503.

**Fix.** It also takes the SDK's codes for throttling, by [the one rule for errors that may pass](../errors-that-may-pass.md), and slows down for them as it does for `SlowDown`.

**Test.** `TestThrottlingPassesWhateverItsStatus`.

**Cost.** None.
