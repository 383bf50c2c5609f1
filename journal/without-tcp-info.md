# Running where `TCP_INFO` is denied

Nobody has told us whether Lambda allows `TCP_INFO`, and [healing](healing-links.md) rests on it. We denied it to a whole lab with a seccomp filter.

We expected no job to run. A join did run, and survived a flush of its gateways, but slowly. By the code, a worker took its coordinator for silent at every look and dialled
it again, a spare left at its first look, the monitor closed no link, and transfers with the store had no [bound](bytes-in-flight.md).

| Option | |
|---|---|
| `TCP_USER_TIMEOUT` | Not built. It also ends the link to a frozen peer whose window is closed, and cannot grow with congestion |
| Pings and timers | Not built. They take a busy peer for a dead path, which is why we ask the kernel |
| Estimate the same facts from the socket's queues | Chosen, since the rules of `heal` stay as they are |

`SIOCOUTQ` gives the unacknowledged bytes, and with the count of those written, the acknowledged ones. `SIOCOUTQNSD` tells those in flight from those for which a frozen peer has no room.
`SIOCINQ` keeps a worker that was asleep from taking that for silence. That is `socket.Tally`. For the store, the time of a dial stands in for the round trip.

A join of 2 million rows with 300,000, on 6 workers at 40 Mbit/s, with every gateway flushed after the first round. The runs alternated, on a machine with a load of 160:

| | Seconds |
|---|---|
| Allowed | 7.2, 8.0, 7.8 |
| Denied, before | 17.0, 17.0, 17.9 |
| Denied, after | 6.9, 7.7, 7.3 |

Under the filter, all of `test/links` passed, and 20 of the 21 fault scenarios that we ran, which cut, flush and lose links or kill spares. `a-straggler-on-a-lossy-link` failed in 2 runs of 4: the result was right,
but the slow worker did not leave its share to the others. We had left out the bound on transfers with the store, as only a matter of speed. With it that scenario passed 8 times of 8,
as it does with `TCP_INFO`. We did not trace why. CI has one test under the filter, in `test/cli/container_test.go`.

What is lost:

- The queues do not show retransmissions. So a probe counts as lost only if nothing is acknowledged for a quarter of a second, and a lossy link seems better than it is.
- A relay's data counts once a frame is whole, not as it arrives.
- A coordinator without `TCP_INFO` takes a dead worker for a frozen one, a little later, as on a Mac.
