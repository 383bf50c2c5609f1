# One reply of status 499 ended a job

A gateway's status 425, 460 or 499 failed a job, or refused it if it met the first listing.

**Found by.** An independent test of the operator's tools, with a proxy that gave one such reply.

**Cause.** `classify` took every 4xx but 408, 409 and 429 for final.

**Fix.** A status that HTTP does not define is a gateway's own and says nothing of the request, so it is tried again. So are 421 and 425, which HTTP says to repeat. Repeating every 4xx with no S3 error in its body was rejected: a `HEAD` has no body, so each denial would take a minute.

**Cost.** A gateway that always gives such a status looks like an outage.

**Test.** `TestAGatewaysOwnStatusPasses` in `store`.
