# A request was handled after its call had returned

After a pause of 2 s in a corner of the grid, old copies of requests were handled behind later calls and a Barrier, and a job succeeded with old values.

**Found by** an independent test of calls under pauses. With a handler that reports, the same made a sound job fail.

**Cause.** A request that was only late was sent again and answered. The server forgot a call once its reply had left, so it took the late copy for a new call.

**Fix.** Each sending of a request has a number of its own, and a call ends only once the server is through with the last: it has answered that, or called it unknown. The server takes no number twice, and none that a `Query` has passed, since the caller is then told to send it again. Numbers are given as requests leave, so they have no gaps, and the server keeps one number for each caller and the few above it.

**Not chosen.** To have each request carry the caller's lowest open number, and to drop copies that were sent before the answered one. That misses the other order: the first copy is answered, its reply is slow, and the *second* copy is the late one. No later request need follow to say that the call has ended. To keep replies until they are acknowledged would cost a frame and memory for each call.

**A first fix** took only the reply to the last sending, since a stable route keeps frames in order. An independent test of it showed a route that is never stable: a large reply went through the store, and the small "unknown" overtook each one by the relay. One call was handled 12 to 16 times. An earlier reply is now kept until the server is through (`TestACallReturnsThoughEveryReplyIsOvertaken`).

**Cost.** A reply that was overtaken waits for one more round trip, or for the handler of the second sending. A call takes 18 allocations where it took 15. Its time, 5 to 8 µs for both ends on a busy machine, differed by less than the noise.

**Test.** `TestNoRequestIsHandledAfterItsCallHasReturned` in `internal/exchange` loses, repeats and reorders frames.
