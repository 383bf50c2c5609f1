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

It does not. On other machines, at 6687ac4d, in turns and all verified:

| | Seconds | The first round, s | Second requests | CPU, s | Writes, millions |
|---|---|---|---|---|--:|
| af20621a | 24.7, 22.9, 20.5 | 17.8, 17.0, 14.9 | | 1,620, 1,625, 1,563 | 1.6 |
| New | 24.1, 20.7, 24.5 | 16.8, 15.4, 16.4 | 7,863, 1,586, 4,292 | 2,505, 2,439, 2,439 | 3.1 to 3.3 |
| With the faults | 30.9 | 18.1 | 9,537 | 2,847 | 3.6 |

The ration and the changes to calls came together, so we cannot say what each gained. What is left:

- **The faults cost two leftover rounds,** of 2.6 and 3.8 s, while the first round was only 1.7 s longer. We have not traced why there was a second, or why either took so long.
- **A clean run with a stalled upload pays for a leftover round,** 1.8 s, about what the old engine waited for that upload.
- **Half as much CPU again,** and 6,000 to 9,000 more reads, presumably by second servers. In the clean runs fewer than one in ten second requests won.
- **One run that we cannot explain.** On one machine at a load near 250, a clean join on 256 workers replaced 17 and had not ended after 70 s. af20621a took 4.8 s straight afterwards. Its log was not kept. We later met [the like, and found three causes](merged-requests.md).

## The scale model before the engine

Against 159cb22 with this lab (ffced06), in turns, with every answer verified. [scale-model.json](../bench/results/scale-model.json) has each run.
No clean run replaced a worker. The new version's output is up to 2% larger. Each set of test machines has its own speed, so compare only within a line.

| Workers | At | 159cb22, seconds | New, seconds | Ratio of the medians | Requests a worker: old, new |
|---|---|---|---|--:|---|
| 16 | a9b1498 | 15.6, 16.4, 17.2 | 11.6, 13.2, 13.8 | 0.80 | 52, 31 |
| 64 | a9b1498 | 17.2, 18.4, 18.9 | 12.6, 12.9, 13.2 | 0.70 | 46, 27 |
| 250 | a9b1498 | 19.3, 20.0, 20.4 | 14.4, 15.0, 15.4 | 0.75 | 44, 26 |
| 1,000 | b35f4e4 | 26.8, 28.2, 28.9 | 21.2, 21.8, 22.3 | 0.77 | 50, 22 |
| 1,000, one run | 78410e4 | 29.5 | 24.0 | 0.82 | |
| 1,000, in the three waves that it now takes: one run, not verified | 78410e4 | | 22.2 | 0.75 | |
| 16 with the burst | a9b1498 | 7.3, 7.4, 7.5 | 6.6, 6.7, 7.0 | 0.90 | 53, 25 |
| 64 with the burst | a9b1498 | 7.6, 7.6, 9.4 | 7.3, 8.0, 8.1 | 1.04 | 45, 23 |
| 250 with the burst | a9b1498 | 10.3, 10.5, 10.7 | 9.8, 10.3, 10.5 | 0.98 | 43, 23 |
| 1,000 with the burst, one run | b35f4e4 | 18.6 | 16.0 | 0.86 | 63, 23 |
| 1,000 with ten late deaths and a slow link | b35f4e4 | 39.2 | 30.7, 35.3, 41.1 | | |
| The same in three waves, one run | 78410e4 | | 32.2 | | |

**The aim of 0.7 on 1,000 workers is missed.** About 3.7 s go to planning and 2.3 to publishing and tidying, both at the pace of the test store.
The round takes 16 s, of which the uplink needs 10: the grid sends the exchange twice. With the burst, fewer than 1,000 workers are far from
a prefix's limit, and gain little or nothing. Three of those six runs on 64 and 250 workers had a leftover round for a rank that was late.

**The aim that the faults add at most 5 s is missed.** They add 10 s, where they added 11 to the old version. The deaths come before the last answers, so all ranks wait
for the verdicts and the replacements. [The journal](milestones.md) says where the seconds go.
