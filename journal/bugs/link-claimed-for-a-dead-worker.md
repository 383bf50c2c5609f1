# A live link from a reused address was closed with the dead worker that had had the address, and stayed in the routes.

**How it showed.** An independent review found it by reading. It was then reproduced by calling the mesh's parts in that order, and not in a job.

**Cause.** When a dial fails because the peer's connection has come to the listener, `claimAccepted` takes that connection for the peer, by its address. If its handshake had already accepted another worker's certificate, nothing compared the two. The link stayed among the dead worker's candidates, and was discarded with them.

**Fix.** `claimAccepted` leaves a connection alone whose certificate has named somebody else.

**Test.** `TestALinkFromAReusedAddressOutlivesTheWorkerThatHadIt` in `internal/net/mesh`.

**Cost.** None.
