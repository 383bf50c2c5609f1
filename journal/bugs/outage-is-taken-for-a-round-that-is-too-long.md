# An outage was taken for a round that is too long

If the rendezvous or all routes were out for four of the workers' lives, the job failed and asked for a longer lifetime, long before its round timeout.

An independent test of the engine under faults found it, with lives of 10 s and a rendezvous that was paused for 55 s.

**Cause.** `replanIfTooLong` took any round in which a worker spent its life for too long. Each life of the outage shrank the round and used up one of three tries.

**Fix.** A life does not count if its worker never registered, or if it never had all its routes and no data reached it.
The first idea was to go by the heartbeat's `Meshed` alone. It was dropped on reading the code: a worker can do a whole round
without a route to a rank that is absent, and a round of that kind that is too long must still shrink.

**Cost.** A job whose workers never connect fails at the round timeout, and not after four lives.

**Test.** `TestALifeSpentInAnOutageIsNotHeldAgainstTheRound` in `internal/coordinator`. The ordinary heartbeats of that package's harness now say that the worker has registered.
