# A pair with a route in one direction only never got a tunnel for the other.

**How it showed.** In an independent review, of eight ranks with few links, one end of a pair found a route through two workers and the other found none. The job stood still for about 17 s, and replaced a healthy worker as cut off.

**Cause.** A forwarder offers the way back only if it has links to both ends. The end without a route invited the other through a relay, but a rank connected to a relay only when it lacked a route itself.

**Fix.** A rank whose route to a peer has two forwarders stays connected to the relays, where that peer can invite it. Since it may not need them, relays of another version end the mesh only if a route is missing.

**Test.** `TestEveryFrameArrivesWhicheverPairsCanPunch` in `internal/net/mesh`: three graphs that showed the bug, and twelve random ones.

**Cost.** Such ranks hold an idle connection to each relay. They are mostly symmetric workers of large jobs.
