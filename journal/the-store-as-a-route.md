# The store as a route

The hops and the pace have since changed: see [fewer trips](fewer-trips-through-the-store.md).

## The problem

Every pair got a route, but no route knew its capacity. With all gateways symmetric, every row crossed the relays' one link. With two cones among 32 workers,
those two forwarded everything. After a partition the coordinator could only replace healthy workers. `--exchange store` would have done in all three cases,
but it had to be chosen beforehand, it sent its pointers over the links that were missing, and the engine had a second way of working for it.

## The design

The route lies beneath the exchange and carries frames, so calls and collectives need not know of it, and the one staleness check covers it.

| Question | Chosen | Rejected |
|---|---|---|
| Who tells a reader of an object? | The coordinator. A worker that cannot reach it is dead anyway, and pointers are no more than reads, so at most 5,500 a second | Links or relays, which are what is missing. The rendezvous, on which running jobs do not depend. Polling, which spends the scarce reads on nothing |
| How do 1,000 ranks stay within a prefix? | A de Bruijn graph, and a pause after each object that is in proportion to its requests | The grid. Frames of all levels share an object, so a rank causes a read for each of its lanes: 62 on the grid, 27 in three dimensions, and 10 in a de Bruijn graph of three hops |
| What of the exchange's windows? | They do not apply to a *far* rank. Memory still does | A larger window for all, which would flood the links that remain. Echoing markers locally, which does nothing for a stream's grants |
| What of a lost object or pointer? | Both ends are told, as after a broken link, and the exchange sends again | Redoing the round, as before |
| Which frames of a pair? | All or none, since a frame that overtakes is taken for a loss | Spreading one pair over several routes, which needs reordering. At one hop the store costs a link no more bytes than a relay does, so there is nothing to gain |

Frames without data, such as grants and barriers, travel inside the pointer and cost no request.

## What we measured

Joins with 3 right rows to 20 left ones, on four cores that also ran the store, a small server in Python. Each figure is one run, as a multiple of a clean run with cones.

| Case | Before | Now |
|---|--:|--:|
| 16 workers, all symmetric, the relays with a fiftieth of their links | 11.5 | 1.2 to 1.3 |
| 32 workers, two cones, uncapped relays | 4.3 | 1.2 |
| 16 workers, split in two halves for good | 8.6, or no end | 1.2 |

### Finding a slow relay

The roster does not show what a relay can carry. The first case, in seconds, against 4.9 clean:

| Step | Seconds |
|---|--:|
| Each pair times its own route, and leaves when that is overdue | 8.6 to 11.8 |
| One overdue pair takes all of that relay's pairs with it | 6.8 and 10.5 |
| A pair whose tunnel is still in its handshake goes too | 5.9 to 8.3 |
| It also counts as having a route, for which the first round waits; and Nagle's rule for objects | 5.7 to 6.3 |
| For comparison, through the store from the start | 5.3 to 5.8 |

That last row made us try to trust relays with only a fiftieth of the workers' links, in the commit "Trust relays with a fiftieth of the workers' links". It lost: on 32 workers with good relays
it took 19 s where the relays took 10, because the store was the weak one there. A wrong trust in a relay costs one second. A wrong trust in the store lasts the whole job.

### A slow store

That server answers some 1,300 requests a second, a quarter of S3's. On 32 workers the pace allowed more, so nearly every message had a read of its own.
With Nagle's rule, an object that is not full waits for the last to be written. Reads fell from 18,000 to 9,100, and the job from 22 s to 16, against 7.5 clean.

### Removing old objects

Writers first removed their objects two rounds later. The checker of promise 2 rightly objects to any removal of state before the commit, and a removal is a write that the prefix can ill spare. So objects stay until the job ends, as they did before.

## The main job

In [the model](the-model.md) a worker has its share of 1,000's requests, so a round trip through the store takes about 8 s on 64 workers and 12 s on 1,000.
That is near a floor. A rank has 5.5 reads a second and a read brings what one writer knows, so hearing from 1,000 takes degree × hops ÷ 5.5 seconds, which is 3.5 or more for any degree.
Forwarding through fewer ranks, with more reads each, gains nothing, since the first and last hop then cost a read for every rank.

So the number of round trips decides, and a lookup has one for each wave. One run each, all gateways symmetric, on 64 workers against 12.7 s with cones:

| Change | Seconds | Reads for each worker |
|---|--:|--:|
| The route alone, under the plan for links | 128 | 496 |
| Two waves, forced | 68 | 253 |
| One wave, forced | 57 | 203 |
| One wave, with 90% of the reads, half of the writes and the least round trip | 45, with 39 requests refused for each worker | 196 |

The relays alone would take some 70 s if no frame crossed them twice, so the route by itself is no gain here. The plan has to know of it.

The first plan is made before any worker knows its gateway. So workers report their latency, and once most have turned to the store, the coordinator has a young round planned again as for `--exchange store`.
That plan has one wave and one morsel for each fill, and corners no longer merge requests, which doubled their trips. We did not measure these three apart, and the engine had meanwhile begun to [count work by the piece](work-by-the-piece.md).

| One run each | Seconds | Reads, writes and refusals for each worker |
|---|--:|---|
| 64 workers | 26.3, short of CPU | 76, 25, 3 |
| The same with a silent death and a slow link | 43.6 | 92, 32, 11 |
| 1,000 workers | 48.4 | 144, 42, 0.6 |

On 1,000 the round was given up at 2.2 s, the median rank had saved its buckets at 19.5 s, and the output was sealed at 41. Five hops cost a worker 800 MB each way, with headers that the model does not shrink.
Our clean run of 1,000 did not end in the time that we gave it. An earlier one took 22 s, short of CPU, so the ratio is between 2.2 and, against the 64 workers' 12.7 s, 3.8. The goal was 3.

### Mixed gateways

At first a row or column went to the relays whenever its cones would be over twice as slow and the relays would beat the store. With half of the gateways symmetric, that moved lines from cones that were 3 times as slow as direct links
to relays that were 9 times as slow. The model took 34 s, though short of CPU. Now the threshold rises until the relays are no slower than the busiest cones that are left. It then took 20 s, still short of CPU.

With 15% cones the model took 48 s. Under half of the ranks sent through the store, so the job kept its small waves, and yet every wave waited for those ranks.
Planning again from an eighth of the ranks on, and rating the store a third cheaper against the relays, gave 37 s together. That is 2.9 times a clean run, and worse than having no cone at all. We have not found why.

### The lighter corner

The cause was threefold. A row or column with few cones carried as much as any other, and all waited for it. The store then took only the worst lines, so a job paid for slow cones and for the store, one after the other.
And askers took both for late owners, whose heirs added to the load: [four-thousand-ranks.md](four-thousand-ranks.md#what-else-fed-on-load).

A call has two corners. It now takes the one that burdens the cones least, which both ends work out from the roster. By a simulation of all pairs, the busiest cone then carries so many times a worker's own exchange:

| Cones | 64 ranks: fixed; lighter | 1,024 ranks: fixed; lighter | Their mean |
|--:|---|---|--:|
| 15% | 10.7; 11.1, and half as much on the relays | 35; 12.6 | 10.6 |
| 30% | 8.9; 5.9 | 13.9; 5.1 | 4.7 |
| 50% | 5.2; 3.1 | 4.8; 3.1 | 2.7 |

Drawing the corner in proportion was worse than taking the better one. Since all cones now carry about the same, capacity goes by all of them together, and no threshold is searched for.

The model on 64 workers and four cores, which takes 11.4 s with cones alone. Each figure is one verified run with its own draw of gateways, and most were short of CPU.

| Seconds with so many cones | None | 15% | 30% | 50% |
|---|--:|--:|--:|--:|
| Before | 26.3 | 37.1 | | |
| A store that is needed takes all crowded lines, and drops an earlier attempt's frames | 27.8, 26.7 | 31.9 | 37.0 | 18.9 |
| The store is rated cheaper, with fixed corners | | | 32.0 | **26.3** |
| The lighter corner | | | 26.2 | 17.0 |
| Patient guesses, and heirs that hesitate. All ranks allow for the store's latency once the plan does | | **26.6** | **24.1** | **15.1** |

**Guesses.** A guess waited 40 ms for its answer, but a link that is downloading queues 100 ms. So hits were missed, and some ranks had no route until a second spray, 8.5 s into the job.
After its first 256, a guess now waits 320 ms. The last route then came at 4.3 s.

**The goal of 1.6 is met from about half cones on, and no mix is worse than none.** What stands in the way:

- *With cones,* a pair of symmetric ranks crosses 1.7 cones on the grid. At 15% each cone then carries 1.4 GB, or 18 s of its link. One hop through a cone that both ends have punched would halve that, and needs about 24 helpers a rank.
- *Through the store,* a trace shows 2 s for each hop: the pause after the last object, then a write and a read, for the slowest of all. Three trips follow each other, and the 4.4 s of output overlap with none.

### Small requests by the relay

A fill's request has 33 bytes and may overtake, so in 7ccd8b31 those kept to the relays while rows took the store. It should have saved one trip of four. **It lost.**
On 64 workers it gained nothing that we could see. On 1,000, a million requests waited for tunnels, the last of which came after 16 s, and then crossed the relays twice. The median rank had saved its buckets at 31 s where it had at 19.5,
and the job took 57 s for 48. That run had a thirty-second of the rows, and its verification was cut off. We took the rule out again, and have not run that size since.

### The doctor

On a busy machine `lockstep doctor` found its relay slow, and reported the store's bytes in place of the routes that it is there to measure. It now runs with `ExchangeLinks`, which has no last rung.

## Not done

- **Small messages cross a relay twice** on the grid, since tunnels are only between neighbours. Rows do not: they take the store.
- **Hops by the store's speed.** The graph goes by S3's limits. A slower server would do better with two hops from 20 ranks on, and a directory needs no pace at all.
- **A slow worker on the way.** The grid avoids a slow corner, and the graph only an absent rank.
- **Links that deliver next to nothing** are still the detector's to judge. Timing direct links too would let the store replace `starvation.go` and the probes.
