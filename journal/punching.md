# Punching without telling anybody when

## The problem

Both ends of a pair must have a `connect` outstanding at once. The usual answer is a server that introduces
them and says "now", which is half a million introductions. We knew from probes which rules of `iptables`
can be punched at all, but not what happens when a thousand starved processes do it together.

We read Ford, Srisuresh and Kegel on simultaneous open, and Guha and Francis on the short-lived first SYN,
in summary; the numbers below are all our own. Times are from a busy shared machine unless it says otherwise.

## No "now" is needed

A socket that has sent its SYN holds its gateway open for as long as it waits, and the other end's SYN
completes it at once, however late. So each end dials when it reads the roster, and waits. The rendezvous
sends the roster in bulletins whose gaps grow by half each time, and at once when the last rank arrives: 12
messages a worker at 1,000 ranks, and a test holds the bulletins under 35 for a start that takes two minutes.
A fixed gap would have had to be either slow for small jobs or over the budget for slow starts.

## Do not dial again

Our first version replaced a socket that had waited 8 s. In three starts of 1,000 ranks, **777, 7 and 6**
pairs never connected. That version is commit 12d76c9. In each pair that we traced, one end had dialled within a fraction of a second of the
other's retry. After that every SYN from either end vanished. Our reading is that a gateway that has seen both ends'
SYNs remembers their sequence numbers, and drops new ones as out of window for two minutes.

Now a waiting socket is left for 30 s, the two ends retry at different times, and only one that is stuck half
open is replaced early. The next start had all **499,500**. [Moving to a new port](healing-links.md) covers what is left.

## Gateways that reset

The probes had both ends send a SYN with a TTL of 2 and let the kernel's retransmission connect. That works,
but always takes a second, which is too long for a replacement.

Instead the first SYN is an ordinary one. If it is refused, the end dials again with a short TTL and waits,
so the later end connects at once. That needs no knowledge of the other gateway. It fails only when both are
refused before either is waiting, and then costs the second. With one more ordinary try by the leader, 20 ms
later, 18% of the pairs of 120 ranks still had no link at the first barrier, because a starved process
reads its refusal late. The leader now tries after 15, 60 and 240 ms.

That showed a second mistake. A detour was asked for after 0.4 s, so the barrier passed and data could be forwarded
while the direct link was half a second away. Behind a gateway that resets, the wait is now 1.65 s.

The table of pairs then showed one try in 200 on the relay, and a 99th percentile of a second. When both ends dial within 20 µs, a
reset crosses the other's SYN, and the pair is stuck until one moves port. Bulletins make that likely, since both ends get theirs together. The end
that would be refused now starts 7.5 ms late: 2,000 tries of 2,000 were direct, with a 99th percentile of 12 ms.

**What is still slow:** 1,000 ranks behind such gateways took 45.6 s to start on one quiet machine, against 21.7 s, because
every early end is refused and dials again each second. Dropping the extra tries in a crowd saved 5% of the CPU at 600 ranks.

The right TTL depends on the path, so it rises by one each second until it is refused. The lab's paths all have
one router, so a unit test is all that covers longer ones.

## Symmetric gateways

The symmetric end holds 256 sockets open and the cone guesses, 64 at a time, for 40 ms each. It is that way
round because the cone has no descriptors to spare, and a guess needs holding for only one round trip.

We first guessed outwards from the port that the rendezvous saw. That loses nothing if ports are random, and
wins if they come from a block. Random faults then produced a gateway whose first port was 1065 and whose others were
all above 20,000: no guess could hit, and the job waited 12 s for the relay. Half of the guesses now stride over the whole range.

A pair costs about 500 sockets, so 100 symmetric ranks punching 900 cones would take 45 million. Each punches 8,
and [they forward for it](detours.md). Cones are dealt out in turn, since by hash some would help five ranks and many none.

Two symmetric ends are not punched. It would take tens of thousands of sockets held open for each pair.

## One link-local address for all

Users of Lambda report that every sandbox has the same address in 169.254.0.0/16. Two workers behind one public address
use their private ones, so each dialled itself. The lab's gateways could not show it until they had `+link-local`. Such a worker swaps that
address for an ordinary one inside its own namespace, which left the gateways, their zones and every fault as they were.

| Median time to a route | With a third worker elsewhere | Alone, so by a relay |
|---|--:|--:|
| Dialling itself, and falling back (24 tries) | 401 ms | 1,504 ms |
| Known from the roster to be impossible (24) | 251 ms | 4 ms |
| And asking as soon as there is a first link to ask over (200) | 3 ms | 4 ms |

We expected the second row to be enough. But a pair that falls back at once has nobody to ask yet, and looked again only after 250 ms.

The rule is "link-local", not "the same private address": processes of one container share an address too, and do reach each other by it.
Nor do these pairs try their public address. Lambda's gateway may turn such packets round, but nobody has shown it, and a gateway has few of a job's pairs.
