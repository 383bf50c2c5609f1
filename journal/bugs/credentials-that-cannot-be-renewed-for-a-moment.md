# Credentials that cannot be renewed for a moment

A few seconds in which STS throttled failed a running job, or refused a new one with status 2.

**How it showed.** An independent test found it, with a role by web identity from a stand-in for STS.

**Cause.** The SDK wraps the reply of STS in the error of the store's request, and `classify` took it for the store's own. So a 400 was final, and a 404 would have meant that the object is missing.

**Fix.** An error in getting credentials is told apart first, and judged by [the one rule for errors that may pass](../errors-that-may-pass.md). A source that has worked for this client and then fails without an answer, such as a `credential_process`, is waited for too.

**Test.** `TestTheSourceOfCredentialsIsWaitedForUnlessItRefusesOrHasNeverWorked`.

**Cost.** If such a source breaks for good, the job ends only at its `--round-timeout`.
