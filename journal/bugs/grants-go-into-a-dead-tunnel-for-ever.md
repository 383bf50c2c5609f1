# A worker that lost its way to the relays stalled its job for good

If one end of a relayed pair was cut off from the relays, the other kept sending its grants into the dead tunnel, and the job stood still until `--round-timeout`.

**Who found it.** An independent test of the system at its limits.

**How it showed.** Two workers behind symmetric NAT, one cut off from the relays, and then a gather. Nobody was replaced, and nothing went through the store.

**Cause.** The relay never gave up a connection whose heartbeats went unacknowledged, so it told the partner nothing. And a route was timed only after a frame with data, of which a rank that waits to receive sends none.

**Fix.** The relay closes such a connection after 8 s, as its worker does, and tells the partners. An indirect route that carries only grants, offers or queries is timed too, once a second, and given up after 5 s without an answer.
The second rule does not depend on the relay's kernel, which sees nothing if a proxy stands before the relay.

**Tries that failed.** None. Timing grants as strictly as data was not tried: a receiver's busy link would then count as a slow route.

**Cost.** Two small frames a second for each such route while it is in use.

**Test.** `TestPartnersAreToldOfAWorkerThatHasLostItsWayToTheRelay` in `internal/net/relay`, and `TestARouteThatCarriesOnlyGrantsIsGivenUpIfItNeverAnswers` in `internal/net/mesh`.
