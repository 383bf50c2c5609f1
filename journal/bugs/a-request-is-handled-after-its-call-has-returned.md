# A request was handled after its call had returned

After a pause of 2 s in a corner of the grid, old copies of requests were handled behind later calls and a Barrier, and a job succeeded with old values.

**Found by** an independent test of calls under pauses. With a handler that reports, the same made a sound job fail.

**Cause.** A request that was only late was sent again and answered. The server forgot a call once its reply had left, so it took the late copy for a new call.

**Fix.** Each sending of a request has a number of its own, which the server takes only once. Any sending may bring the reply. If there were others, the caller then asks the server to take none of them any more, and the call returns once it has said so. Numbers are given as requests leave, so they have no gaps, and the server keeps one number for each caller and the few above it.

**Not chosen.** To have each request carry the caller's lowest open number, and to drop copies that were sent before the answered one. That misses the other order: the first copy is answered, its reply is slow, and the *second* copy is the late one. No later request need follow to say that the call has ended. To keep replies until they are acknowledged would cost a frame and memory for each call.

**A first fix** took only the reply to the last sending, and had the server drop any request that a `Query` had overtaken, since a stable route keeps frames in order. An independent test of it showed a route that is never stable: large frames go through the store, and small ones overtake them by the relay. One call was handled 12 to 16 times, and a large request might never be taken. `TestACallReturnsThoughEveryReplyIsOvertaken` and `TestACallReturnsThoughEveryRequestIsOvertaken` hold that.

**The second** sent the request again whenever its *last* sending was unknown, though the server was handling an earlier one. A second test of the fix had a 16 MiB request through the store and a handler of 30 s: each copy began a handler, and the round timed out. Now it is sent again only if all its sendings are unknown (`TestARequestIsNotSentAgainWhileTheServerHasAnEarlierSending`). That call is still handled twice, and takes 69 s for 44. The cure is a server that knows two sendings for one call.

**Cost.** A call whose request was sent twice takes one more round trip, and waits for a second handler if that is running. Any call takes 20 allocations where it took 15.

**Test.** `TestNoRequestIsHandledAfterItsCallHasReturned` in `internal/exchange` loses, repeats and reorders frames.
