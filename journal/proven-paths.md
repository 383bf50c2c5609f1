# Every path is proven by an answer

## The problem

Four bugs took an attempt for its outcome:

| What counted as proof | Bug |
|---|---|
| A hello that was sent | [One flush evicts workers as they start](bugs/one-flush-evicts-workers-as-they-start.md) |
| A TCP connection | [Another listener keeps workers from the relays](bugs/another-listener-keeps-workers-from-the-relays.md) |
| A kernel's acknowledgements | [An old kernel loses a worker on a slow link](bugs/old-kernel-loses-a-worker-on-a-slow-link.md) |
| A tunnel that nobody had closed | [Grants go into a dead tunnel](bugs/grants-go-into-a-dead-tunnel-for-ever.md) |

The difficulty is that silence is also normal. Up to 4,000 workers wait in the listener's queue while their job is planned, and a second call from each would slow the start of every job.

## The options

| When to dial again | Verdict |
|---|---|
| After a second without an answer | Each worker would call once a second during every plan. Not built |
| When keep-alives have ended the connection | That takes 3 s, and an admitted worker has 2.5. It would also end handshakes on links whose queue is that long. Not built |
| **When the other kernel is silent for a second, or the other process for 10 s** | Built. It is one rule for the connection in use, a handshake and a hello |

## The rule

- A waiting worker keeps its path under test: by keep-alives during the handshake and the plan, and by a small message each 0.4 s after its hello.
- A doubtful connection is kept while another is made, up to three on a way. A hello is given up only once a newer connection to the same coordinator has had its handshake.
- The 10 s are lengthened by a random turn of up to 2.5 ms for each rank. A new worker does not know the ranks, and takes none.
- Each way may hold the relays back once in a search.

## Measured

| What | Result |
|---|---|
| 1,000 new clients in one process, whose coordinator is silent for 8 s | 1,000 calls |
| The same for 22 s | 3,000 calls, one each 10 s |
| A join of 16 workers behind the relays, five times in turns, on two shared cores | 1.03 to 1.38 s before, 0.98 to 1.37 s now |
| A flush at the first admission, 8 workers, with three kinds of NAT, spares or a submitter behind NAT | No eviction in 21 runs. Flushed workers start 1.1 s late, or 2.1 s if it falls in the handshake |

Nothing here has run with 4,000 real workers.

## Left

- If that flush also takes the tunnel of a submitter behind NAT, workers that have yet to be admitted can start 5 s late. The coordinator waits that long for a silent relay.
- A spare whose connection is flushed ends, and is launched again.
