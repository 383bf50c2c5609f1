# SeaweedFS stored a part that it had failed, and a committed file was lost

A part was sent again after SeaweedFS's own 503, or its 500 behind a proxy, and the file could then be completed from the first copy, whose bytes the server had deleted.

**Found by** an attempt to reproduce what [a review had read](seaweedfs-behind-a-proxy-loses-a-committed-file.md) about a 500. We ran a join on SeaweedFS 4.53 with two gateways.
We cut the first one's connection to the filer as it registered a part, and gave the filer that request once the gateway had answered.

**Cause.** The answer was not the 500 that we expected, but 503 `ServiceUnavailable`, which we took for a refusal on every server. The gateway had found no entry, and had deleted the part's bytes.
The entry then landed. The second try went to the other gateway, and a completion takes the copy with the later time, by each gateway's own clock.
The recheck passes, since deleted bytes can be read until a vacuum.

| The first gateway's clock | `Server` | Before the fix | After it |
|---|---|---|---|
| The same | Replaced | Two copies, and the file is whole | Not run |
| 5 s ahead | Replaced | Status 0, and unreadable after a vacuum | One copy, the file is written anew and is whole |
| 0.5 s ahead | Passed on | Status 0, and unreadable after a vacuum | Not run |

One machine has one clock, so we made the difference by changing the time in the request that we held. We had thought that a loss takes a proxy and two completions that overlap. It takes neither.

**Fix.** SeaweedFS's `InternalError` and `ServiceUnavailable` both count as a part that may land. Only its `SlowDown` is sent before the part is read. The server is also known by the form of its upload ids, which no proxy can change.

**Not chosen.** To distrust every unknown server's 500. That had failed jobs in an outage, and no other server is known to keep copies.

**Cost.** On SeaweedFS, such an answer to a part costs its worker, and the file is written anew.

**Test.** `TestSeaweedFSsOwnFailureOfAPartIsNoRefusalUnderAnyName` in `store/internal/s3store`.
