# A ticket is good once, and a coordinator believes only what is signed

## The problem

An independent review played a worker that had been replaced, and found three ways back in. Each was
reproduced on the coordinator's state machine before it was fixed.

| Attack | Result | Cause |
|---|---|---|
| One hello with an invented roster | All three holders of three were evicted | The roster was the sender's own word, and was applied before the sender was checked |
| The old ticket, while the rank is vacant | It got the rank, under a new incarnation | A ticket named a rank, for ever |
| The ticket and the holder's public key | It got the holder's connection, and its checkpoint was accepted | The key was a field of the hello, which nothing proved |

## The key

A worker without a rank now shows a certificate that it has signed itself, so the TLS handshake proves its key,
and the hello has none. A signature in the hello would have done the same with more code of our own.
The handshake has as many round trips as before.

## The ticket

The incarnation is now chosen at the launch, and the ticket names it. The check that turns away a replaced
worker's certificate then turns away its ticket too. Launches that are repeated for one vacancy share a ticket,
so the first to arrive wins, as before.

A new coordinator cannot know which of the old one's tickets were used, so it honours none. The alternative was
to log admissions, which [log-and-takeover](log-and-takeover.md) rejected for its store requests. The price: a worker
that is on its way during a takeover is turned away, and launched again when the 3 s for survivors are up.

## Who was replaced

| Option | Verdict |
|---|---|
| Check the sender before applying its roster | Our first plan, and not enough. A new coordinator cannot tell a replaced worker from a holder, so the first to arrive could still evict all the others, its own successor included |
| Believe what most workers say | One replacement may be the only witness, and a job may have two ranks |
| Log every eviction | Closes the gap below, but puts a store write, in single file, into every recovery |
| Sign the roster | Every entry goes to every worker, so a start of 1,000 would carry a million signatures |
| **Sign only evictions** | Won. A clean job has none, and its hellos shrank from a number a rank to nothing |

A *revocation* says that no incarnation below some floor may hold a rank. The coordinator sends it to every worker
when it evicts, and gives a new worker those that the last saved round does not imply. Workers show them in every hello.
As they cannot be forged, the bearer does not matter, and the order of the checks no longer does either.
They are also sent sooner than a roster changed: at the eviction, not when the replacement arrives.

Writing the tests found a fourth way in: a replaced worker could reach the new coordinator first, hand in a checkpoint
and hang up, and the checkpoint stayed, as a dead holder's does. An inherited revocation now drops it.

One thing was lost with the roster. A worker can learn of a replacement from its frames alone. If that replacement and the
coordinator both die, and the replaced worker is adopted, the first worker would wait for ever for a peer that nobody else
knows. It has no proof, so it is the one that is replaced: a claim without proof costs only its maker.

## A resume

A command that is run again has only new workers, so nobody brings it revocations. With the same secret it adopted a worker
that had been evicted since the last save, and took its checkpoint. Now the log entry of a resume bars every earlier
incarnation, under later coordinators too. The resumed round also waits for a full roster, as after a takeover: until a worker
is told who holds a rank, it takes frames from any incarnation of it. That costs a resume its slowest cold start.

## What is left open

Neither breaks a promise.

- If the coordinator dies before the log or any surviving worker has heard of an eviction, the next one may adopt the evicted worker. Since
  [evictions are logged](bugs/replaced-worker-gets-its-rank-back.md) before a successor is admitted, that worker was never replaced, and its rank has had no other holder.
  A replaced worker is barred by the log. Only if the store has also lost that entry does it hold its rank until the first witness's hello, and no round is saved before that.
- Workers have the store's credentials. These rules keep the protocol's word; they do not confine a hostile process.

## If the store loses the entry too

We tried that in a copy of the simulator. A frozen worker was replaced, all who knew of it died, and the log lost its last entries, which had barred it. A real store would have to lose the copies of those too.
The worker then got its rank back, at seed 102. With the checks of who holds a rank left out, 193 such losses in 2,400 seeds gave no wrong state, no wrong output and no job that did not end.
Nothing is left that could tell of the replacement, so we see no fix. `TestGapAReplacedWorkerGetsItsRankBackIfTheLogHasLostItsBar` shows it.
