# Fewer and quicker trips through the store

## The problem

On 1,000 workers behind symmetric gateways, a twentieth of the main job took 69 s, against 33 with cones. A full join with one machine cut off took 132. With 80% symmetric gateways, smaller jobs took twice a clean run.
The workers waited for each other 85% of the time. So the time is the number of trips through [the route](the-store-as-a-route.md), times what a trip takes.

## Two stand-ins

**A job.** [The model](the-model.md) on 64 workers, with 300,000 rows, 50 Mbit/s and 768 MiB for each, as a full join. The graph is forced to have about the hops and the pace of 1,000 ranks. A cut hits two workers. A trace counts the frames of each kind by the second.
The machine was overloaded, and repeats differ by up to 4 s. Every run was verified.

**One trip.** The route's own code on 1,000 ranks in fake time, with S3's waits and limits and a link for each rank. All call all, beginning within a second. It takes a few seconds to run, and has next to no noise. It has no stalled requests.

## What a trip takes

The graph had been chosen for its reads alone. But each hop writes a rank's bytes and then reads them, and nobody could read before the whole object was written.
Seconds until the last rank has all, by how long a rank's bytes take its link. The main job's build rows take about 0.6 s, and its answers 1.3.

| Hops; share of reads, of writes; reads for each object | 0.02 s | 0.5 s | 1.3 s | Refused |
|---|--:|--:|--:|--:|
| **Before: 5; 70%, 30%; all 4** | 6.5 | 9.1 | 15.0 | 0 |
| 5; 90%, 40%; all 4 | 5.3 | 7.9 | 13.6 | 236 |
| 5; 90%, 80%; 2 | 5.2 | 7.3 | 12.1 | 0 |
| 4; 85%, 45%; 3 | 6.2 | 7.6 | 11.3 | 142 |
| 3; 70%, 30%; all 10 | 9.0 | 9.8 | 12.7 | 49,000 |
| 3; 70%, 30%; 4 | 9.6 | 9.9 | 10.9 | 0 |
| **Now: 3; 85%, 45%; 3** | 7.5 | 8.0 | 9.4 | 0 |
| 3; 90%, 80%; 2 | 6.8 | 7.3 | 8.6 | 0 |
| 2; 90%, 50%; 3 | 12.6 | 13.0 | 13.2 | 0 |

Three hops win only with small objects. With one for all ten readers, the reads come in bursts that S3 refuses.
**The cost:** a dense exchange of tiny messages is a second slower, and a trip takes 30,000 reads and 10,000 writes, where it took 20,000 and 5,000. Up to about 250 ranks the graph is as it was.

## How many there are

| Trip | Why it was there | Now |
|---|---|---|
| The request for a fill's rows | Fills are pulled | A maker offers the first page in a call of its own. The owner still asks, so an offer is only a hint |
| Two for each further wave | In a store that is not S3, the estimate took a trip for 0.1 s, and gave the main job 3 waves among 1,000 | It knows that the route keeps its pace in any store |
| Six, for a call that a failed worker was to pass on | The loss goes to both ends. Then come a query, its answer, the request and the reply | The rank before it reads its own ranges back, and sends them on. 30 failed workers of 1,000 were on the way of a tenth of the pairs |
| Two, for calls that were rescued | The query overtook the reply, so the call was made again | That loss is reported a round trip later, unless the pair has a stream |
| Two, for a replacement's buckets | It declined, and was told the keys after others had answered | It answers |

Each row adds one change. Seconds for the job, with each run listed; with cones it takes 12.4 and 15.8.

| | No fault | Cut at 6 s, in the fill | Cut at 12 s, after it |
|---|---|---|---|
| Before | 29.1 | 46.7 | 48.4 |
| Offers, and the rescue | 26.8 | | |
| Three hops, in small objects | 22.7 | 37.8, 37.7 | 38.5, 43.0, 36.5 |
| The later report of a loss | | 32.5, 32.1 | 41.6, 39.1 |
| A replacement answers | 24.0, 24.3 | 29.0, 29.8 | 37.9, 40.8 |

The rescue was not timed by itself with a control. A shuffle went from 56.8 s to 44.0. On 256 workers with their own graph and S3's real limits, a cut of eight workers in the fill took 29.5 s.

## Few cones

We expected the cones' links to be the limit. It was the wait for links: each cone guesses the ports of many, which took 8 s, and those pairs' frames had no route meanwhile. Now they go the way of the symmetric pairs until they have their link.

| Times a clean run | Before | Now |
|---|--:|--:|
| The model, 64 workers, 80% symmetric | 1.96 | 1.48 |
| The same with 50% | 1.26 | 1.01 |
| The model, 100 on the grid, 80% | 1.80 | 1.58, and 1.49 with the changes above |
| The same with 65% | 1.13 | 1.00 |
| Real time, 36 on the grid, 80%, a store in Python | 2.59, 2.49 | 1.57, 1.75 |
| Real time, 32 workers, 92% | 1.10, 1.10 | 1.20, 0.98 |
| Real time, 40 workers, 80%, relays with a fiftieth of their links | 2.59, 2.16 | **2.14, 2.72** |

In the last row the store seems to be the limit: it had 11,500 requests, of which 1,000 were tried again. With the model of S3 in its place the ratio is 1.48.

## Removing the objects

A job of 1,000 leaves about 30,000, by calculation. Tidying stopped after 5 s, and whatever it had not removed stayed until the same command was run again. After a success it now goes on for as long as the store answers.
If S3 counts each key as a write, that makes the command end up to 10 s after `_SUCCESS`, which does not wait for it.

Rejected without a try: workers that remove their own as they leave would be billed for those seconds, and a removal during the job takes the writes that the route needs.

## What did not help

- **Counting the pace as a floor under a phase's time.** The planner finds a round's work by subtracting an empty round, and got zero. Rounds that outlast their workers then never shrank, which three tests caught. It is now a wait that adds.
- **Nagle's rule between sweeps over the lanes,** and not between their objects (07502063). One trip was the same within 0.1 s on 40 to 1,000 ranks, and the job on 256 took 30.3 s for 29.5.

## What stands in the way

- **One prefix's reads.** No graph needs fewer than 19,000 for a trip among 1,000, which is 3.4 s of all that S3 allows. A join needs two trips, and its output overlaps with neither. At 8 and 9.4 s they alone take 1.4 times the clean main job, so 1.6 is out of reach at that size.
- **Hubs** would need only 3,000 reads, but each would carry the bytes of 30 ranks. By calculation they pay only for messages much smaller than a lookup's keys.
- **A cut after the fill costs 1.6 times.** It is found after 2.5 s. Buckets that were not yet saved then take four trips: to their heirs, to the makers, and both back. If their owners had heard keys, a second round must tell those again, which took 5 to 7 s.
- **The first plan is for links,** and giving it up costs 2 to 3 s, in which the input is read again.
