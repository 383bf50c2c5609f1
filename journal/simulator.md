# A simulator, and the stalls that it found

## The problem

A real fault run takes seconds and meets one ordering. The cases that we feared (a takeover while a
replacement replays, a worker admitted by a coordinator that is already fenced) need several faults
inside a few milliseconds.

## Options

`testing/synctest` would run the real goroutines on a fake clock, but not in a repeatable order, so a
failure could not be replayed. We wrote the coordinator and the exchange as pure state machines instead,
and `internal/sim` drives both from one seeded queue. The worker's own rules (start only a later turn,
repeat the last word to a new coordinator) are a model there of about 250 lines; the real worker, the
mesh and the store are covered by the fault runs on real processes, not by this.

Each run has up to nine faults, up to 20% of frames lost and as many repeated, and a program whose second
operation depends on what it received in the first. Every saved round is compared with the same round
worked out in one place.

## What it found

All of these were in code that we believed right, before any of it had touched a socket. None gave a
wrong answer; each stopped a job for good, or failed it for no reason.

| First seed | Bug | Fix |
|---|---|---|
| 1 | A survivor sent its checkpoint to a new coordinator before the last rank had reconnected. It was ignored, and never sent again | Accept checkpoints while gathering |
| 120 | One worker could not hear another. The coordinator replaced the accused, ten times, while the accuser was the deaf one | The end of a complaint that was spared weighs more next time |
| 5532 | A deaf worker that was out of room kept asking for acknowledgements, and its peers took its questions for answers | Only an answer clears a question |
| 11227 | The fix for 120 was one-sided: with two deaf peers, the healthy accuser was replaced for ever | Both ends accrue weight |
| 28864 | A deaf sender blocked on room, and nobody was waiting for it, so nobody complained | A blocked sender's questions count too |

Our wrong guess was where the bugs would be. We expected them in the fence and in replay, on which most
of the thought had gone. Four of five were in deciding who is cut off, which had looked simple.

The last one took 28,864 seeds, so the 10,000 that CI runs would not have found it. After the fixes,
seeds 20,001 to 50,000 passed. To run more: `go test ./internal/sim -first N -seeds M`.

## Forwarding, and a million seeds

At first each frame went straight to its receiver, so no seed could show a corner of the grid failing. Now two jobs in
three use the grid, and a frame goes hop by hop through each worker's real routing table, over a model of links that come
up late and are found dead late. A worker can be cut off from all its peers, from one, or from the rendezvous.

`make simulate` runs 1,000,000 seeds. Its first run stopped at seed 699,290, on a bug in the new
[failure detector](who-is-cut-off.md). The second passed at `1570ada`, with 314 million frames forwarded and 3.3 million
workers replaced, in 8 minutes on 12 cores of a busy machine. The seeds in the table above no longer give the same runs.

At cbae6e7, after the exchange had been taken apart and the rule for stragglers changed, the million seeds passed again, in 564 s on 8 cores.

## Work that changes rank

A second model program follows the join's lookup: a build, waves of requests and answers, ranks that leave their rows,
and owners that decide by their match flags. With heartbeats that say whom a rank waits for, it found these:

| Bug | Fix |
|---|---|
| **A wrong answer**, in one seed of 20,000. A rank abandoned its requests, and an owner saved its flags without them. Both died, and a takeover forgot why the first had left. Its replacement asked in full, and the owner's replay answered, but saved nothing | A checkpoint names the ranks that abandoned streams to it, and the round is redone unless theirs agree. The planner checks the same of the join's results |
| A third of the workers replaced as slow were held up by another rank's missing route | Waiting blames nobody while any route is missing |
| A rank whose replay buffer was full of a slow peer's batches said that it waited for nobody | It names that peer |

Two wrong verdicts remained, and cost only time. A healthy worker can be replaced when a fault that no heartbeat shows holds it
up, such as a frozen peer. And when all workers slow down together in mid-job, the one with most to do can be. The
simulator allowed both, and [no longer does](bugs/healthy_workers_replaced.md).
