# Errors that may pass

Three places had their own list of the AWS errors that are worth another try: the store, the launcher, and `control.MayPass`, which tells a failure from a refusal. All went mostly by the HTTP status. But AWS throttles with 400 too, and answers a wrong clock or an expired token with 403, so each of those ended a sound job.

| Option | Verdict |
|---|---|
| Add the codes to each list | The lists would drift apart again |
| Turn the SDK's retries on | The store hedges and watches for stalls, and a launch may go to another host. The SDK does neither, and does not renew a token that a service finds expired |
| Keep our loops, and have all three ask the SDK's rules through `internal/awserror` | Chosen |

The package adds what the SDK leaves out: every 5xx but 501, any missing or damaged reply, a token that can be renewed, and a source of credentials that fails without an answer after it has worked.

The SDK's rules are applied only to a service's answer. They take any failed connection for a passing one, so a machine with no credentials and no metadata service would wait in place of saying so.

Questions about the function had no loop. They now get 30 s, or 5 s if Lambda never answers. A command asks several before its first launch, and a wrong endpoint should not cost a minute for each.

None of this has met AWS. The tests use stand-ins on loopback.
