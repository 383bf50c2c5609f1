# Ask the mesh who is cut off

## The problem

A worker can reach the coordinator and not its peers. We used to find it by the exchange's unanswered questions:
a rank that had waited 8 s for another complained, and one end of the complaint was replaced. That rule had been
patched five times, four of them for bugs that [the simulator](simulator.md) found.

An independent review then showed that its evidence was wrong. Nine ranks on the grid do one `Reduce`. Rank 8 is
late, and its frames for rank 0 turn the corner at rank 6, which has finished and is then cut off. Nobody waits for
rank 6, so no complaint names it. In our fault run the job replaced ranks 8 and 0 in turn, 16 workers in the three
minutes that it was given. The simulator could not have seen this, as it handed each frame straight to its receiver.

## Options

Only the last was built. The others lost on paper.

**Blame the whole path of a complaint.** A sixth patch, and the coordinator would have to know paths that only the
forwarders know. It also keeps failure detection inside the stream protocol, where any change to credit changes it.

**Probe end to end, as SWIM does.** An answer needs the peer's process to run, so on a crowded machine silence
means nothing. The mesh already has better evidence, from the kernel, at no cost in packets.

**Report the routes that are missing.** Every path is made of routes between neighbours, so if each worker has a
route to each neighbour, every frame has a way. A corner that does not forward is itself an end of a broken pair,
and those who wait for it are not. Whether anybody needs the pair just now is not asked: the next round will.

[The protocol](../docs/protocol.md#who-has-failed) has the rule. It is in two pure packages, which the simulator
runs as they are: `route` says what to report, and `detector` whom to replace.

## Why each part of the rule is there

- **The wait starts again while routes are still coming.** A full mesh of 1,000 takes 20 s or more to form on one
  machine. Only routes that were lost together count, or a replacement every second would hide a failure for ever.
- **Both ends must agree, or it takes four times as long.** A worker that has all its links but one cannot tell a
  peer that is cut off from one that is starved. The starved one is still making links, and reports nothing.
- **The end that lacks more routes goes.** That is right whenever one worker is cut off from several.
- **Each loss divides a rank's suspicion by four.** Counting alone would replace a healthy worker between two bad ones
  for ever. Turning to the other end after one try would replace 62 healthy neighbours if a replacement were cut off too.

Where both ends look alike, as with two ranks, the first choice is a guess, and may cost one healthy worker.

## What went wrong

**We believed that routes are symmetric**, and the first version counted only pairs in which both ends agreed. It
passed 5,000 seeds but one, and hung in the fault run `cut-off-from-the-rendezvous`. A survivor with no
rendezvous never learns a replacement's address, and so never looked for a route to it. It is offered the way back
by a forwarder that has links to both, but not by a chain of two. The replacement was content, and the survivor
reported alone. Such a survivor now asks its neighbours anyway, and a lone report counts in the end. With routes that
lead one way in the model, the first version failed at least nine of the first 172 seeds.

The model had been written from the same belief as the rule. Only the real mesh could contradict it.

**Seed 699,290.** The simulator checks that a worker taken for cut off, or one of its neighbours, really is. A survivor
that had been frozen reached a new coordinator late, and was replaced 50 ms afterwards. Its neighbours had been reporting it all along,
and before its first heartbeat it looked like a worker that had no rendezvous. A report now counts from when both ends are watched.

## Round a dead corner

Two ranks that share no line have two corners. A frame takes the second while its sender has a route to that one and
none to the first, and both ends are told at once that frames may have been lost. The job above now ends in about
6 s with no replacement at all. If it lasts longer, rank 6 is replaced, and nobody else.

The sender does not learn that a corner has lost its *second* leg. That pair has the detours of its own line, and if
those fail it is broken, and one end is replaced. A pair with one corner, beside a short last row, waits for that too.

## What it costs

A worker that is cut off is replaced after about 10 s, a little later than before: 2.5 s for the kernel to give a link
up, 4 s to try a detour and a relay, and a lease of 3 s.

A silent death costs what it did, 2.5 s and a launch. We looked for a safe way to shorten it and found none. A worker
whose NAT has dropped its control connection is just as silent, and needs 1.2 s to notice, and a second more if its
SYN is lost. Peers cannot confirm a death sooner, since their kernels have the same evidence.

Links that keep coming up and then carry nothing are not reported as missing. The old rule would have found that worker. To the
new one it is infinitely slow. That was left to the rule for stragglers, which [was not enough](bugs/links-that-drop-large-packets.md).

## Clean runs

Three runs on 1,000 workers, while other work kept the machine's load average between 400 and 900, replaced no healthy
worker: 100M rows on the grid, the same with ten silent deaths and `--recovery round`, and 5M rows on a full mesh that
took 43 s to form. Each answer was verified.
