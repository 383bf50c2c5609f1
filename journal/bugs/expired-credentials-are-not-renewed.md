# Credentials that expired on the way to the store failed a call, though they could be renewed

**How it showed.** By reading, and then with a scripted store. One `ExpiredToken` was final. So was the refusal of a `HEAD` for a wrong clock, which every other request outlives. Who found it was not recorded.

**Cause.** The SDK may use credentials until their last moment by our clock. And the reply to a `HEAD` has no body that says why it was refused.

**Fix.** Credentials that have an expiry time are fetched again, and the request is repeated. Others fail it at once, as before. A `HEAD` that gets 400 or 403 is followed by a `GET`, as it is after a doubtful 404.

**Test.** `TestEveryCallSucceedsWithAStoreThatIsSlowOrOdd` and `TestCredentialsThatHaveExpiredAndCannotBeRenewedFailACallAtOnce` in `store`. It was not tried on Amazon S3.

**Cost.** One more request for a `HEAD` that is denied. A source that keeps handing out expired credentials fails a call after a minute, and not at once.

**Review.** If a role could not be assumed because the credentials for that had expired, a call asked 131 times in a minute, and then reported an outage. It fails at once again.
The test is `TestCredentialsThatCannotBeHadSinceOthersHaveExpiredFailACallAtOnce`.
