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

## Sources of credentials have rules of their own

A container's agent that answered 429 for 12 s ended a job, saying that no credentials were found. We asked the SDK's default rules, but the agent's client adds 429 to them, STS adds `IDPCommunicationError`, and the provider for web identities adds `InvalidIdentityToken`.

Copying those three would hold until the SDK adds a fourth. So the rule reads the verdict that the client has already given: a reply may pass if the SDK ran out of tries at it, or out of its quota of retries. The quota matters in a long outage, where it runs out first. A source that gave no reply is left out, since a machine without an instance's metadata service looks just so, and its command should be refused at once.

The cost: a web identity's token that is really invalid is tried for a minute, and ends with status 1 in place of 2. The message has STS's own words.
