# Another listener at the submitter's address kept workers from the relays

If anything accepted TCP at the private address of a submitter behind NAT, no worker dialled a relay, and the job failed with "no worker came".

**Who found it.** An independent test of the system at its limits.

**How it showed.** A listener that accepts and closes, as a port forwarder does. One at an address of `--standbys` did the same in mid-job, to the workers whose relay was lost.

**Cause.** A TCP connection counted as having reached the coordinator, and held the relays back for 2 s. The direct way renewed that every 200 ms.

**Fix.** Each way holds the relays back once in a search, and only until its connection fails. A worker that has needed a relay is not held back by a direct way at all, and in a small job a hold lasts half a second.
A hello that hangs at one coordinator no longer keeps the worker from greeting another. See [proven paths](../proven-paths.md).

**Tries that failed.** None.

**Cost.** A listener that accepts and stays silent still delays a new worker by 2 s, since a coordinator that is planning looks the same.

**Test.** `TestAnotherListenerKeepsNoWorkerFromTheRelays` in `internal/worker`, with four kinds of listener.
