# Links that are slow to come

**Problem.** With the rendezvous down for 20 s at the start, healthy workers were replaced as cut off. An outage from before the first worker
costs nobody, since nobody can report. It has to begin while they start: those who have registered then name the others after 12 s.

| 97 workers with cold starts; from the 40th start, for 20 s | Replaced before | After |
|---|---|---|
| The rendezvous is cut off | 54 | 0 |
| It is frozen | 39 | 0 |

## Is it the worker or the rendezvous?

| Evidence | Why not |
|---|---|
| Many have not registered | An outage that catches one worker looks like one worker's fault |
| The others' connections have broken | A frozen server's kernel still answers |
| Each worker holds its reports while it hears nothing | One that alone has lost the rendezvous may be the only one that lacks a route |
| **No worker hears the server's heartbeat** | Chosen. It adds an empty update a second for each worker, and one flag to their own heartbeats |

The excuse lasts for a minute at most, since all workers may have lost their way to a rendezvous that new ones would find.

## A full mesh on machines short of CPU

We found this one by reading. A worker that still gains links reports nobody. But its faster neighbours, which have no other link left to make, report it,
and after four leases that is enough. It lacks the most routes, so it is the one replaced. Now the wait starts again whenever either end lacks fewer routes
than it ever has, which can happen only once for each neighbour.

We could not show it on a running system. A full mesh of 160, with 60% of the workers held to 0.004 cores, took 59 s to form before the change and 54 after, and neither run
replaced anybody. A worker's 32 handshakes at once may cover too much of so small a mesh. The mesh of 1,000 has not been run again.
The straggler rule is unchanged: once half of the workers have all their routes, it may still replace one whose transfers crawl beside its handshakes.
