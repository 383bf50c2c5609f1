# Links through NAT in detail, and their figures

This is how things stood at 835bd5d0, in more detail than the manual keeps. [nat.md](../docs/nat.md) says what is true now.

## The ladder

A pair tries these ways in order, each a rung. The fourth gives a multi-hop route, and the fifth a tunnel.

| Rung | When | How |
|---|---|---|
| Private address | One public address for both, unless a private one is link-local, as on Lambda | One end connects to the other |
| Simultaneous open | Neither is symmetric | Both connect. An end that is refused sends its next SYN with a TTL too short to reach the other gateway, and waits |
| Port guesses | One is symmetric | The symmetric end holds 256 sockets open while the other tries at most 2,048 ports, 64 at a time |
| Another worker | No link after 0.4 s (1.65 s with `+reset`), or none is to be tried | Through one or two neighbours that have said they can reach the peer |
| Relay | Nothing else after 1.5 s without progress (9.5 s with a symmetric end), or at once if no neighbour could forward | A TLS session between the two workers, inside their connections to a relay |

A symmetric worker punches a link to every neighbour that is not symmetric if there are at most 16. Otherwise it picks 8 of them,
its *helpers*, which forward for it. A pair on a later
rung keeps trying for a link. The waits grow while a worker is busy with other links.

Pairs spread themselves over the relays that the rendezvous names, and move when one dies. A route through two neighbours may be known
to one end only, so that end connects to the relays as well, where the other can invite it.

`--require-direct` uses the first three rungs only. It refuses as soon as the roster has two symmetric workers with different
public addresses, or two link-local ones with the same, or when a first link is missing after 10 s without progress, and says which ranks are behind what.

The report counts each byte of payload by the worst leg of its route: direct, forwarded or relayed.

## Each pair of kinds

`make nat-table` prints this. Each try is a new job, with new workers and gateways. The time runs from the last registration
until every rank has its routes, and the rung is the way that test data then took.

| Pair | Rung | Connected | Median | 99th percentile |
|---|---|---|---|---|
| preserving, preserving | simultaneous open | 200 of 200 | 1 ms | 4 ms |
| preserving, preserving+reset | simultaneous open | 200 of 200 | 10 ms | 12 ms |
| preserving, cone | simultaneous open | 200 of 200 | 2 ms | 3 ms |
| preserving, cone+reset | simultaneous open | 200 of 200 | 10 ms | 12 ms |
| preserving, symmetric | port guesses | 200 of 200 | 130 ms | 944 ms |
| preserving, symmetric+reset | port guesses | 200 of 200 | 56 ms | 103 ms |
| preserving+reset, preserving+reset | simultaneous open | 200 of 200 | 9 ms | 11 ms |
| preserving+reset, cone | simultaneous open | 200 of 200 | 9 ms | 11 ms |
| preserving+reset, cone+reset | simultaneous open | 200 of 200 | 9 ms | 12 ms |
| preserving+reset, symmetric | port guesses | 200 of 200 | 132 ms | 738 ms |
| preserving+reset, symmetric+reset | port guesses | 200 of 200 | 56 ms | 103 ms |
| cone, cone | simultaneous open | 200 of 200 | 1 ms | 2 ms |
| cone, cone+reset | simultaneous open | 200 of 200 | 9 ms | 11 ms |
| cone, symmetric | port guesses | 200 of 200 | 133 ms | 744 ms |
| cone, symmetric+reset | port guesses | 200 of 200 | 58 ms | 115 ms |
| cone+reset, cone+reset | simultaneous open | 200 of 200 | 9 ms | 12 ms |
| cone+reset, symmetric | port guesses | 200 of 200 | 134 ms | 741 ms |
| cone+reset, symmetric+reset | port guesses | 200 of 200 | 54 ms | 111 ms |
| symmetric, symmetric | relay | 200 of 200 | 5 ms | 10 ms |
| symmetric, symmetric+reset | relay | 200 of 200 | 5 ms | 9 ms |
| symmetric+reset, symmetric+reset | relay | 200 of 200 | 5 ms | 8 ms |
| symmetric, symmetric (with a cone in the job) | another worker | 200 of 200 | 212 ms | 779 ms |
| cone, cone (one gateway) | private address | 200 of 200 | 2 ms | 3 ms |
| symmetric, symmetric (one gateway) | private address | 200 of 200 | 1 ms | 2 ms |
| cone+link-local, cone+link-local (one gateway) | relay | 200 of 200 | 4 ms | 6 ms |
| The same, and a third worker elsewhere | another worker | 200 of 200 | 3 ms | 4 ms |

That is commit 0acb88a, but for the last two rows, on a busy shared machine. The lab adds no delay, so a real network adds a few round trips.

## Topologies

On the full mesh every rank is a neighbour of every other. It fits in 1,024 descriptors up to 1,000 ranks. On the grid ranks stand
in rows of ⌈√n⌉, of which the last may be short, and a rank's neighbours are its row and its column. A frame for any other
rank is forwarded once, at the corner in the sender's row, or at the one in its column while it has no route to the first. A reply prefers the column, and so retraces its request. If the last
row is short, some pairs have only one corner. Either way each neighbour is reached by the ladder, and a worker that forwards on the way to the corner keeps to the sender's choice. `--topology auto` takes the grid from 500 ranks,
and from 100 unless links are known to be the limit.

A corner is avoided if the coordinator says that it is absent, or if it is slow: it takes 0.4 s longer to answer a ping than three times what most corners do. Most are all but three, or all but an eighth, and at least half.
Only calls cause such pings: at most four a second for a corner, and one in 1.5 s at 1,000 ranks. What it was given is then reported lost, and sent again by the other corner. A pair that has neither takes three hops.

`--topology hybrid` starts on the grid, and then punches shortcuts: direct links to other ranks, up to about 850 for each worker, which leaves 64 descriptors for the store.
Calls take a shortcut once it is there, so a join's bytes cross one link and not two. Collectives stay on the grid. A pair whose shortcut breaks, or would need ports to be guessed, does without.
`auto` chooses it [where each worker has a machine](one-hop.md).

A forwarder grants credit for what it holds: between 256 kB and 4 MB for each link and number of hops, and one frame beyond that.

## Healing

| What happens | How it shows | What is done |
|---|---|---|
| A link stops carrying | The kernel retransmits for 2.5 s with no acknowledgement; up to 30 s if other links have lately come back from long silences | Punch again, and use a multi-hop route meanwhile. The rendezvous tells the other end |
| A link is up and delivers nothing | None of its bytes are acknowledged for a second, or a relay sends nothing for two | Report it to the [coordinator](../docs/protocol.md#who-has-failed), which replaces one end if that goes on and the job stands still |
| It is not clear whose network is bad | The coordinator asks for probes | Ping three neighbours, not the same for every worker, and the relays, four times a second. Report the share that failed on the best link of each kind |
| An idle mapping is dropped | Keep-alives go unanswered | Punch again. If an eighth of the links go, keep-alives become four times as frequent, down to one a second. If that is still too few, the worker pings its idle links three times a second, and gives one up after 10 s without an answer |
| All mappings are flushed | The connection to the rendezvous breaks, in about 3 s | Register again, test every link, punch to the new addresses |
| A gateway remembers a dead connection | The new SYNs get nowhere | Move to another port and register again |
| A forwarder or relay dies | Its link breaks | Ask other neighbours, or use another relay |
| No route to a neighbour comes | Every rung has had its time: 4 s, or 12 s with a symmetric end or no address. The wait starts again whenever another route that was lost at the same time comes back | Keep trying, and report it to the [coordinator](../docs/protocol.md#who-has-failed) |
| A rank is replaced | The roster, the coordinator or a frame names a higher incarnation | Close the old one's links, drop its frames, punch to the new one |
| A peer is frozen or short of CPU | Its kernel still answers | Nothing: that is the coordinator's to judge |

Frames in flight on a broken link are lost. Their senders and receivers are told, and [the streams](../docs/protocol.md) send them again.

## Security

- Every connection is TLS 1.3 with a certificate at both ends, and a worker's names its job, rank and incarnation. A link is
  refused to another job, to a replaced incarnation, and to anyone but the peer that was dialled.
- Without a certificate, a service gives a handshake and nothing else. It keeps at most 4,096 such connections, for 30 s,
  and reads at most 4 KiB from each. The coordinator, a lab host and a port for metrics use the same queue, and a worker's port has the same 4 KiB.
  When there are that many it drops one that has waited 5 s, or else the oldest from the address that has the most. No address
  has a limit of its own, so a thousand workers may share a NAT. A flood from that same NAT, from very many addresses, or of more
  than 10,000 connections a second can still delay them.
- A worker's certificate also names its job's size, which fixes its roster's, and expires three hours after the job's `--lifetime`.
  A service keeps its newest eight connections, and closes them all at the expiry.
- A worker's public address is what the rendezvous saw, never what the worker claims. Guesses go only to such addresses.
- A relay passes bytes only within a job, and has no key to them.
- The workers of one job trust each other. A forwarder can read what it forwards, and could forge it.
- Every message and frame has a size limit. `make fuzz` fuzzes each decoder.

## Where it is in the code

All of it is under `internal/net`. The comment at the top of `mesh/mesh.go` lists the mesh's parts.

| To change | Go to |
|---|---|
| How a kind of NAT is recognised, and what each end of a pair does | `punch/nat.go` and `punch/plan.go`, which are pure |
| How a plan is carried out | `mesh/dialer.go` |
| When a pair falls back to another worker or a relay | `mesh/ladder.go`, with its times in `mesh/limits.go` |
| When a link is dead, keep-alives, and moving port | `heal`, which is pure; `mesh/monitor.go` gives it the kernel's figures |
| Forwarding, its credit, and reports of lost frames | `mesh/forwarder.go` |
| How many descriptors each use gets | `descriptors` |

### A new kind of NAT

| For | Change |
|---|---|
| Recognising it | `Mapping`, `NAT.String` and `Classify` in `punch/nat.go` |
| Carrying it in the roster | `rendezvous/protocol.go`, which rejects a mapping beyond the last that it knows |
| Connecting through it | `Choose` in `punch/plan.go`, and `mesh/dialer.go` if it needs a new method |
| Falling back, if some pairs can never punch | `Obstacle` in `punch/plan.go` |
| Noticing that it has dropped its mappings | `heal/gateway.go` |
| Describing it in `lockstep doctor` | `describeNAT` in `internal/report/display/diagnosis.go` |
| Building one in the lab | `nat.go` and `gateway.go` in `internal/lab/network` |
| Testing it | `punch/punch_test.go`, `internal/lab/nat_test.go`, and the lists of kinds in `test/links` and `test/endtoend` |

## Running the services

[production.md](../docs/production.md) has the commands.
Workers must reach both ports of the rendezvous directly: behind a proxy it would see the proxy's address. Give
`join` one address for each rendezvous. Its second address should be another IP if you have one, since some gateways
change the port only for another host. A relay moves each byte in and out, so size relays for the whole shuffle if all gateways are symmetric.

## Figures

These are the links and the exchange alone, with no coordinator or store, on one quiet 32-core machine. Each rank is a
process behind its own gateway, with 1,024 descriptors, except that the 4,000 are seven to a process. Every byte is checked.
The first barrier is timed from the last registration, and each run is given.

    cd test && go run ./links/measure mesh -ranks 1000 [-grid] [-nat KINDS] [-blackholes 0.01] [-replace]
    cd test && go run ./links/measure mesh -ranks 4000 -per-process 7 -grid -size 64

| Case | Commit | Links | First barrier, s | A barrier: median; 99th percentile, ms | Most rendezvous messages for a worker |
|---|---|--:|---|---|--:|
| 1,000, full mesh | 3e8dffd | 499,500 | 24.0, 21.8, 24.8 | 14.0, 14.0, 14.1; 17.9, 20.9, 18.9 | 11 |
| The same, with our own TLS records and poller, as in all the rows below | e8eb6c5 | 499,500 | 21.3, 21.8, 21.7 | 7.6, 7.5, 7.5; 9.1, 8.8, 9.2 | 11 |
| The same, before links were made cheaper | feca5e6 | 499,500 | 36.5, 35.3, 31.0 | 8.4, 8.4, 8.4; 10.2, 10.0, 10.9 | 11 |
| The same, 1% of pairs black-holed | feca5e6 | 494,524 or more | 35.6, 33.1, 30.3 | 9.1, 9.2, 8.7; 12.3, 12.0, 13.1 | 12 |
| 1,000, grid | feca5e6 | 30,532 | 0.65, 0.82, 0.71 | 8.2, 8.6, 8.5; 11.8, 11.5, 14.0 | 10 |
| 4,000, grid | feca5e6 | 248,496 | 14.6, 13.7, 10.8 | 18.1, 19.4, 18.0; 36.0, 36.2, 35.9 | 11 |
| 1,000, full mesh, `cone=90,symmetric=10` | e8eb6c5 | 405,460 | 19.8 | 8.5; 11.7 | 29 |
| 1,000, full mesh, `cone+reset` | e8eb6c5 | 499,474 | 45.6 | 7.6; 11.0 | 17 |
| 1,000, grid, all symmetric, two relays | e8eb6c5 | 0 | 1.0 | 14.1; 17.2 | 10 |

- In the all-to-all that followed, bytes were all direct on the clean full mesh, 99.99% with `cone+reset` and 99.0% with
  black holes. With the 90/10 mix 81% were direct, the rest were forwarded, and none were relayed.
- The all-to-all of 4,000 ranks, 64 bytes for each of 16 million pairs, took 13.0, 9.3 and 8.1 s.
- A replacement in the full mesh of 1,000 had its 999 links and had passed a barrier 0.69, 0.69 and 0.70 s after it registered.
- **Gateways that reset make a large full mesh slow to start on one machine**, since a worker that is early dials again every second.

`go run ./links/measure chaos` runs small jobs under random faults. On a busy machine, 480 all-to-alls of 480 were exact. They ended a
median of 0.7 s after their last fault, and 7.4 s at worst.

The journal has the reasons: [punching](punching.md), [multi-hop routes](detours.md),
[healing](healing-links.md), [the cost of a link](link-cost.md), [Go's own TLS](standard-tls.md)
and [why TCP](why-tcp.md).
