# Shortcuts wait for the grid, and give way to it

**Problem.** On the grid, a sixth of a worker's uplink carries other workers' bytes. [Shortcuts](topology.md#shortcuts) avoid that, but on 1,000 workers
[a join of 25 s had not ended after 70](merged-requests.md#on-1000-workers), with the cores half idle. Nobody knew why.

## A cause

The first partition was built after 39 s in that run. A full mesh on the same machines [took 34 s to punch](full-size-again.md), and had its partitions after 38 to 46 s. So the hybrid behaved as a full mesh, although nothing should wait for a shortcut.

We ran 46f0165c on [the model](the-model.md) with 1,000 workers. Both runs were short of CPU, to about the same degree. We stopped the second to spare the machine.

| Seconds into the round | Grid | Hybrid |
|---|---|---|
| Ranks that had all links of the grid | The first at 1.5, all 975 at 3.2 | **None at 4.0** |
| A worker's connections, at about 3.6 | 64 | 563 |

Shortcuts were dialled once the grid was complete, *or had made no progress for 250 ms*. Among 1,000 ranks, the first link takes longer than that. So a worker dialled all 900 peers together,
and its neighbours' handshakes took their turn in one queue with 32 places. Every rank needs every other's rows, so the job waited for the last of all handshakes.

**Fix.** A worker dials no shortcut until it has had a route to every neighbour. A neighbour that is missing holds up the first round anyway. Putting neighbours first in the queue
would be a second rule, and would still let the shortcuts' packets crowd the link. Test: `TestShortcutsWaitUntilTheGridIsComplete`.

With the fix, one run of the model on 1,000 workers did not collapse: see below. It has not run on that many machines, so this may not be the only cause.

| Other guesses | What we saw |
|---|---|
| Many connections overflow a link's queue, and shortcuts are then closed as dead | Not on 64 workers, whose queue has as much room for each connection as at full size. They resent 1.6% of their segments, against 0.4% on the grid, and lost hardly a link |
| The test machines [passed 25,000 packets a second](full-size.md#packets-not-bytes), for 16 workers | On 64 workers both topologies send about 4,800 packets each. On 1,000 the grid's sent 8,400, and we estimate twice that with shortcuts. That would slow those machines, but not by 30 s |

## What they gain

The model's `flat`, with the fix, in turns on the same tables and verified. All four runs were marked as short of CPU, the hybrid's more.

| | Seconds | A worker's uplink, MB | Forwarded to it, MB |
|---|---|---|---|
| Grid | 14.6, 14.6 | 613, 612 | 97, 98 |
| Hybrid | 13.5, 13.3 | 515, 546 | 12, 9 |

Before the fix only 2 MB were forwarded, since shortcuts came sooner. With the cores full throughout, the hybrid took 16.9 s and the grid 16.5.

On a quiet machine of 32 cores, before small waves, in turns and verified:

| The model | Grid, s | Hybrid, s |
|---|---|---|
| `flat` | 14.9, 15.2 | 13.0, 13.4 |
| `burst`; the slower runs needed a second round | 8.1, 9.5 | 8.2, 9.1 |
| `faults` | 17.1, 17.2 | 15.1, 15.8 |
| `1000`, both short of CPU | 23.2 | 22.6 |

On 1,000 it took one round and replaced nobody. Forwarded bytes fell from 199 MB a worker to 65. Each worker needed about 1.1 s more CPU and 19 MB more memory.

The model at 1,000 cannot time shortcuts. Handshakes do not shrink, so there they are about a fifth of all that a worker sends.

**The rule.** `auto` adds shortcuts to the grid where each worker has a machine and a whole core, which is on Lambda from 1,769 MiB. Lab hosts and one machine keep the grid, since they are short of packets or of cores.
From 1,500 ranks it keeps the grid too: the descriptors then reach about half of the others. Both limits are by calculation.

## Merged requests

They are used for replies of up to 512 bytes, and only on the plain grid. The main job's have tens of kilobytes on 1,000 workers and a few on 4,000, so they neither help nor hinder it, and we did not time them in the model.
They stay for what [they were measured to gain](merged-requests.md#what-each-gained): a third of the time and 40% of the CPU of a tiny join on 500 workers that share cores.

## The model at 250, 500 and 1,000

On 32 quiet cores, one verified run each, with a sixteenth of the rows. Two workers then exchange a quarter and an eighth of what they do at full size, so headers count for more.

| Workers | Seconds | Over 64 | A worker's CPU, s | Frames a worker |
|--:|--:|--:|--:|--:|
| 64 | 11.4 | | 1.2 | 2,100 |
| 250 | 12.8 | 1.13 | 3.0 | 6,900 |
| 250 on the grid | 13.6 | 1.20 | 1.9 | 7,100 |
| 500, short of CPU | 13.2 | 1.17 | 4.0 | 12,700 |

Of the 1.9 s that 500 lose, 0.8 are in the two ends, and 1.1 in the round.

**1,000 could not be judged.** With a thirty-second of the rows and a clock 14 times slower, the cores were full throughout, and we stopped it at 22 s with three quarters sealed. It did not collapse: all routes were there at 5.2 s.
A worker has a call for each rank in each of 12 waves, whatever the rows, and each costs the machine some 0.3 ms with its two gateways. The run needs a clock about 32 times slower, which is ten minutes.
Even then a reply would have 300 bytes and as many of headers, where the real one has 10,000.

## A second collapse, in real time

On 64 machines [no row was joined in 116 s](where-the-time-goes.md), where the grid had its buckets after 22. By the job's counters:

| Seconds | |
|---|---|
| 4 to 16 | 450,000 handshakes. The network carries a tenth of its bytes, also from the store, and drops packets |
| From 20 | Links of the grid stall. Their ends remind each other through the rendezvous, 19,000 times a second |
| From 36 | Pairs turn to the store, and to second servers |

We could not reproduce that on 144 workers, with 40% loss or with all links cut for 6 s. So this is from reading: a stalled link leaves a stale entry in a gateway, for which a worker moves to another port. That made all of its shortcuts new, and both ends punched them again.
Their handshakes also counted as the worker being busy, which puts off the repair of the grid for up to a minute.

Now a shortcut is dialled at a pace, given up after 4 s, and never dialled again for that worker. A worker that has lost a sixteenth of its links in silence uses none any more.
With all links cut for 6 s, 144 workers took 21 s where they had taken 31, in one run each.

**They are no longer the default.** That remedy has not run on 1,000 workers, and `auto` takes a grid only from 500, so we deleted its rule for Lambda. That costs the model about a second.
The cause may be the test machines, with 16,000 connections each, but a default must not rest on that. One verified run of `bench/machines` with `--topology hybrid` on 1,000 workers would bring the rule back.
We kept the shortcuts and did not build the next best, answers that corners cache: by calculation that saves 34 MB a worker where they save 100.

## Only while the link is full

With that remedy they [held on 1,000 workers, but rows stood still for 10 s](where-the-time-goes.md#shortcuts-again) while they were punched. The pace was 1,000 dials a second for each worker, and a pair takes about twelve packets.
Eight workers then ask for several times the packets that one of those machines passed.

| Option | |
|---|---|
| A slower pace | At 100 a second, punching lasts as long as the main job |
| A few handshakes at a time, and stop if they are slow | With few at a time they stay quick, and still take most of a machine's packets. This is by calculation |
| **Punch only while the link carries three quarters of its rate** | Shortcuts save nothing but the link's bytes. If punching takes packets or cores from the rows, the link is no longer full, and it pauses |

A worker looks every 50 ms at the last 200, and begins only once it has a call for a rank that is no neighbour. So a small job, or one that only scans, punches nothing.
Shortcuts that exist are always used. The link is idle just when a corner has died, so going back to the grid then would be worst.

| The model on 32 cores, verified, in turns | Grid, s | Hybrid, s | Forwarded to a worker, MB |
|---|---|---|---|
| `flat` | 12.9 | 11.6, 11.8 | 100 against 8 to 17 |
| `burst` | 8.1 | 6.2, 6.4 | 99 against 5 to 21 |
| `faults` | [About 14.1](absent-corners.md#found-too-late), in another series | 12.1, 12.5 | |
| `250` | 13.8 | 12.9 | 117 against 20 |

So the rule costs the gain nothing. The 31 fault scenarios of the grid also passed with shortcuts that were punched at once. We tried two hard cases on four shared cores.

| | Grid, s | Hybrid, s | Hybrid before, s |
|---|---|---|---|
| The model, with every gateway flushed half way; not verified | 17.6 | 17.7 | |
| 200 workers in real time, far short of CPU, 12M x 1.8M rows | 25.2, 28.4 | 27.9, 33.4 | 25.7, 53.4 |

In the second, as many bytes went directly as on the grid, so next to nothing was punched. It was still slower in both turns. That may be the machine's other load, or the looks and the longer roster.

**The default stays the grid.** The rule bounds what punching takes. It does not bound what shortcuts cost afterwards: a wave then takes a write for each rank, where the grid merges them. That matters only where packets are
the limit and the link is nearly full too, which no model of ours has. This version has not run on 1,000 workers in real time. If it is no slower than the grid there, reverting e88f61fb brings back the rule for Lambda.
