# Second copies on 1,000 workers

**The question.** On 16 workers the new engine is about as fast as the old, and a fault costs it 2 to 4 s. But what could go wrong grows with the ranks: a pull is a frame more for each pair,
the grid's corners merge calls less well than streams, and among 1,000 owners some are always late, so that a thousand askers turn to 16 second servers each.
One machine cannot show that, since 1,000 workers on 32 cores are all late. So: on the scale model, is a clean run as fast as before, and what do ten late deaths and a slow link add?

## The first runs

64 machines of 8 cores, one run each, in this order. The last two were not verified.

| | Seconds | Second requests | Workers' CPU, s | Socket writes, millions | Store reads |
|---|--:|--:|--:|--:|--:|
| af20621a | 24.5 | | 1,590 | 1.6 | 16,198 |
| The new engine, 504aacc3 | **37.3** | 510,368 | 4,642 | 14.8 | 81,737 |
| The same, with ten late deaths and a slow link | 34.6 | 68,137 | 3,602 | 8.9 | 108,728 |
| Second copies only for missing ranks, and no pings of corners | 33.6 | 11,906 | 3,038 | 5.8 | 17,198 |
| The same with pings | 24.1 | 0 | 2,639 | 6.2 | 16,595 |

On 64 workers the same build had been faster than the old one, 12.6 s against 13.7, so a rehearsal would have shown nothing.

**Doubt feeds on itself.** A request was late once two thirds of its siblings were answered and it had waited twice as long. Of 16 that leaves at most five. Of 1,000 it leaves 333, and each is asked
again of 16 second servers. That load makes more owners late. The run with faults was faster than the clean one only because it did not tip over.
Now the half second grows with the requests that are still open: five cost 0.5 s, and a hundred 10. A rank that the coordinator misses is not waited for, however many there are.
We did not take a fixed ration for each asker, since askers would spend theirs on different ranks, and a really slow one might get none.

**Calls cost more than streams even without second copies:** two thirds more CPU, and four times the writes. The fourth row is not the price of having no pings: in it the coordinator missed healthy
workers, as it does when a machine stands still. Single runs on these machines differ by that much.

## With the ration

**The second question.** Does a clean run on 1,000 workers still tip over, with that rule and [fewer writes](calls.md)? On one machine, 256 workers never did.
