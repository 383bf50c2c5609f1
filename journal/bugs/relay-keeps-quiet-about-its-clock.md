# A relay whose clock was ahead turned every worker away without a word

**How it showed.** An independent review compared it with docs/production.md, by which such a service "says so".

**Cause.** Only the rendezvous passed the reason on.

**Fix.** The relay writes it to its standard error, once a minute at most.

**Test.** `TestARelayWhoseClockIsAheadSaysSo` in internal/net/relay.

**Cost.** None.
