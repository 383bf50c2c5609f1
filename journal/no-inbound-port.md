# A submitter with no inbound port

## The problem

Behind a masquerading router, a job failed after 60 s with "no worker came", even with a public rendezvous and relay. Workers dialled the coordinator, and the coordinator runs where the command does.
So a laptop, a notebook and a CI runner could not submit. The documented way was a checkout, Go, and a shell on a machine for $0.20 an hour.

## Options

None but the last was built, so these are arguments and not measurements.

| Option | Why not |
|---|---|
| The coordinator runs as a function | It accepts no connections either, and lives for 15 minutes. A Go program's `Plan` would lose the submitter's files |
| It runs on the services' host | That host would run users' code, with their rights to the store, and need their build |
| Punching to the coordinator | Home and office gateways may be symmetric, so a relay is needed anyway |
| Control messages through a worker that has a link | That worker's death would silence others, and it could forge what they say |
| The relay's frames for rows | Heartbeats would wait in a queue of 256 KiB, and behind any slow receiver for up to 5 s |
| The coordinator dials back once for each worker | Simple, and the kernel does the flow control. But 1,000 workers take 1,000 of a gateway's mappings, and a second channel must still carry the relay's evidence |
| **One tunnel to each relay, with a stream for each worker** | Chosen |

We read hashicorp/yamux for the streams. Its reader gets the same `io.EOF` for a closed stream and a lost session, which here is the difference between a worker's end and a relay's. Its keep-alive and its `Close` wait behind the data, which on a laptop's uplink may be seconds of plans.
We would have framed records inside its streams and wrapped half of its methods. Ours is 350 lines.

## What a relay may conclude

The detector goes by the kernel's view of each connection: no acknowledgement for 2.5 s is death, and no data for 3 s is a freeze. On a tunnel the coordinator's kernel sees only the relay.
So the relay asks its own kernel about each caller that has been silent for 0.6 s, and reports that ten times a second. The detector is unchanged, and gets the last report *without its age added*.

That one rule covers a slow, frozen or cut-off relay: no report, no suspicion. A tunnel that has been silent for 5 s is dialled again. The machine is told that its connections have closed only after some relay has been heard for 3 s more, or after 15 s.
That bound is for the case in which the coordinator is the one cut off: it must resign while its workers, who wait 30 s, are still there.

It holds the other way too. A worker does not redial a coordinator whose kernel still acknowledges, but a relay's kernel proves nothing. So it asks its relay for any coordinator *except* the one that it has, and tries the other relays a second later.
A relay prefers the highest epoch, and not the last to dial, since after a relay's restart a stale coordinator may dial last.

## A new worker has only a ticket

| Option | |
|---|---|
| The relay passes anybody who knows the job's id | Strangers could fill a laptop's link, and "without a certificate, a handshake and nothing else" would end |
| The worker shows the relay its ticket | The ticket is good once, for whoever is first. It should be seen by the coordinator alone |
| **The invocation has a pass** | A key and a certificate, which name the job and the ticket and expire. The relay's listener checks it like any other, and only for calls |

A certificate may have eight connections to a service, and the ninth closes the oldest. For a pass that would have let anyone who has read a spent invocation close the connection of the rank's holder, again and again.
So a pass's ninth is refused, and a worker that has a rank calls with its own certificate.

## What it costs

Nothing that we could measure. On 32 machines, 1,000 workers joined tiny tables in 7.0 s through two relays, and in 6.8 s directly, one run each.
With one relay killed while it had 500 of them, then 10 workers and then the coordinator, the answer was exact and 10 were replaced. [four-thousand-ranks.md](four-thousand-ranks.md) has the runs.
Those links had no delay and no cap.

## A slow link

100 workers joined tiny tables through the relays, with the coordinator's link capped each way. One verified run each.

| Cap | Seconds |
|---|--:|
| None | 3.2 |
| 10 Mbit/s | 4.2 |
| 1 Mbit/s | **Not done after 90** |
| The same with brief heartbeats | 36 |

We had feared for the plans on the uplink. It was the downlink: a heartbeat has about a kilobyte, so 100 workers send 2 Mbit/s, and seals and checkpoints waited behind a queue that only grew. Nobody was replaced.
Three quarters of that kilobyte are figures for the report, which a job of 40 ranks or more now sends only in every few heartbeats.

By that, 1,000 workers should have some 100 Mbit/s down and up to lose only a second. On 10 Mbit/s up, their handshakes and plans alone take about 10 s, since each gets its own copy.

## The rest

- The submitter asks the rendezvous for its relays once, and puts them in the job's configuration. So a successor or a standby knows them even if the rendezvous is down by then. If the answer takes over 2 s and no worker has come, it starts another coordinator.
- A standby calls the leader through the relays too. Otherwise it would take a submitter behind NAT for dead in every long round.
- A new worker gives the direct way 30 ms. While a connection awaits its answer, no relay is dialled for up to 2 s, so that a crowded start does not double the handshakes. Each way gets [one such hold](proven-paths.md).
- Spares end when their relay is lost, as they do with any broken connection, and are launched again.
- The template's small host runs the function's own executable. It has passed `cfn-lint`, and its two commands run in a test, but like the rest it has not been on AWS.
