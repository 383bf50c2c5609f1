# Small waves, and no pauses

**Problem.** On a flat link the main job waits for its uplink, and yet that sagged to half of its rate between [waves](waves.md) of 64 MiB. A wave's output leaves only once the wave is joined.
And the last wave's output took 1.3 s to leave when all else was done.

## The rule

Each wave's output is flushed as a part, and a rank may send a part only [so often](paced-writes.md): every 0.4 s, or more seldom among over 1,000 ranks. So a wave should give what the link carries in that time.
At 625 Mbit/s that is 31 MB of output, or 26 MB of the main job's input. [`waveBytes`](../internal/engine/planner/shares.go) keeps it between 24 and 64 MiB.

Waves stay at 64 MiB where the uplink's steady rate is not the limit: on a fast link, if the burst covers half of the output, and if a rank writes less than it reads. At 4,000 ranks the rule itself gives that much.
The lower bound is a judgement, and was not measured. The last wave is now halved on any link, as the first is.

Neighbours in a file share a request, so more waves need no more reads. Writes rose from 11 to 13 or 14 a worker, and the workers' CPU time by 13 to 20%.

## What it gains

[The model](the-model.md) on a flat link, with paced writes, dilated six times on four cores that other work shared. Each row is one run on the same tables, and these runs were not verified.
The cores were full for 23 to 98% of a run, so differences under 0.4 s mean nothing. Times but the job's count from the round's opening.

| Topology | Waves | Which downloads pause | The median rank has written | The last | The job |
|---|---|---|--:|--:|--:|
| Shortcuts | Large | Each, as before | 9.9 | 11.4 | 14.2 |
| | Large | The second wave's | 10.5 | 11.5 | 14.1 |
| | 9, and the ends halved | The second wave's | 8.6 | 9.1 | 11.8 |
| | **10, and the ends halved** | **None** | 8.7 | 9.1 | **12.1** |
| | The same | The first request after the first wave's | 9.1 | 10.1 | 12.6 |
| | The same | That, and the first request ends with the first wave | 8.9 | 9.6 | 12.2 |
| | The same, with two requests in flight after the first two seconds' bytes | The second wave's | 8.7 | 9.5 | 12.1 |
| Grid | Large | Each, as before | 11.0 | 12.2 | 14.8 |
| | 10, and the ends halved | The second wave's | 9.9 | 11.0 | 13.8 |
| | **By the rule** | **None** | 10.4 | 11.0 | **13.6** |

So small waves gain about 2 s with shortcuts, and 1.2 on the grid. One verified run of `bench/run model:flat` on the grid took 12.6 s, and one before these waves and paced writes 15.3. Both were short of CPU, the earlier more so.

**The pauses are deleted.** We had expected the second download's pause to be half of the gain. But the second wave is usually in the first one's file, and so in its request, where no pause can hold it.
Two pauses that did hold it gained nothing. The build ended after 1.8 to 2.1 s even with the downlink half free, so it waits for something else, probably the last cold start. What is not downloaded meanwhile is missed later.
The pauses had [gained 0.25 s at best](the-tail-of-a-thousand.md#the-order-of-downloads) with large waves. We did not try 1,000 workers without them.

**Two downloads at once** brought the last wave 0.5 s sooner, but the ranks ended no sooner.

## With the burst

The rule leaves its waves as they were. What decides a run there is whether a late rank causes a leftover round, which takes 1.1 s.

| With shortcuts, one run each | The median rank has written | The last | The job |
|---|--:|--:|---|
| Before | 6.0; 6.4 | 6.5; 6.9 | 9.0; 11.2 with a leftover round |
| By the rule | 5.5 | 6.5 | 10.5 with a leftover round |
| Ten small waves | 6.4 | 6.7 | 10.4 with a leftover round |

Another run by the rule took 21 s while our own tests held its cores.

## Where the uplink still waits

We sampled the workers' interfaces. With shortcuts a worker sends 529 MB with headers, which needs 6.8 s. Until the first wave is answered, after about 2 s, it sends only its build rows and its saved partition.
From then on the uplink is about nine tenths full. So most of what is left is the build.

With the burst and on a link of 3,000 Mbit/s the store refused about 100 to 900 requests, where it refuses about 45 on the flat link. Waves cannot cure that.
