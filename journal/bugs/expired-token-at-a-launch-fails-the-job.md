# An expired token at a launch fails the job

A job failed if Lambda found the submitter's temporary credentials expired just as a worker had to be replaced.

**How it showed.** An independent test found it, with a stand-in that answered 403 `ExpiredTokenException`.

**Cause.** The SDK uses credentials until their last moment by our clock. The store knew to fetch new ones, and the launcher took every 403 for final.

**Fix.** The store's renewal moved into [the one rule for errors that may pass](../errors-that-may-pass.md), which both now use. Credentials that cannot be renewed still fail at once.

**Test.** `TestEveryCallRenewsCredentialsThatLambdaFindsExpired`.

**Cost.** None.
