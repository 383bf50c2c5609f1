# The rival: exchange through the store

This all-to-all has since been replaced by [a route beneath the exchange](the-store-as-a-route.md).

## The problem

The project's claim is that direct links beat shared storage. That means nothing against a straw man
with an object for each pair, which at 1,000 ranks is a million writes a round.

## How the rival is made

`--exchange store` is another all-to-all under the same API, so the join is the same code.

- A rank combines what it has for several receivers in one object, and each reads its own range.
- From 144 ranks on, batches go along a row and then down a column: 64 reads a rank at 1,000, not 1,000.
- The ranges are sent over the grid, so nobody polls or lists. That is a gift to the rival, which in its
  pure form would have no links; it also lets it share recovery with the direct exchange. An object is
  named by its hash, so a replacement sends the same ranges as its predecessor.

The first version was handicapped, as an independent review found: a rank's rows to itself went through the store, and uncompressed,
since the join does not compress those. Nor did it write anything before it had made everything. Now:

- Whatever comes back to the same rank never leaves it, at either level. So all that is stored is compressed as on the links.
- With one level, a receiver that has 2 MiB waiting gets an object at once, and receivers whose streams have ended share one. Both rules
  depend only on each pair's own batches, so a replacement writes the same objects. Cutting by time or by total size would not.
- Eight uploads and sixteen reads run at once, each range is announced when its object is written, and a rank reads while it still produces.
- Objects grow with the job, to keep all ranks' writes under a prefix's 3,500 a second.

With two levels, uploads still begin only when the level's input has ended: earlier objects would multiply the reads. Even so 1,000 ranks make
62,000 reads an all-to-all, which is 11 s of one prefix's 5,500 a second (a projection). A third level would halve that, and is not built.

## The fair rival

The main job's share on 16 workers at 625 Mbit/s, with the modelled store and the lookup plan. One run each, on a busy machine; an earlier
turn under much more load gave 21.4 s for direct and 17.2 s for the store, which says only how noisy it was.

| | Job, s | The three all-to-alls are over after, s | Reads | Writes |
|---|--:|--:|--:|--:|
| Direct | 11.5 | 3.7 | 1,723 | 732 |
| Store | 11.4 | 4.1 | 2,784 | 1,281 |
| Store, first version (with a slightly older join) | 12.8 | 5.2 | 2,557 | 995 |

We took that for a tie. On a quiet machine, [three turns](past-benchmarks.md#direct-exchange-against-the-store) gave 9.9 s direct and 11.4 s through the store,
and on 100 workers 11.7 s and 14.7 s, with 13 times the reads. **Direct links win, by 1.15 and 1.26 times,** and not by two.

## What we measured with the first version

These ratios flatter the direct exchange.

| | Direct | Store | Ratio | Requests, direct and store |
|---|---|---|---|---|
| 100 workers, 100M rows, one machine (median of 3) | 9.5 s | 13.3 s | 1.4 | 5,800 and 26,900 |
| 1,000 workers, the same | 27.7 s | 43.0 s | 1.55 | 47,000 and 193,000 |
| 1,000 workers, 6,000M rows, 64 machines (3 runs and 1) | 112 to 124 s | 125.6 s | 1.1 | 144,000 and 501,000 |

Direct won everywhere, and nowhere by the factor of two that we aimed for.

## Why not more

We had expected the store's latency and request limits to decide it. Neither test store has any: they
answer in milliseconds and never throttle. On one machine both sides pay the same for starting 1,000
workers and for the join itself. Between machines the rival moves large pieces, which that network
carried much better than our small frames. S3 itself may well be different, and we have not measured it.

## An object that is lost

A reader that found an object gone was replaced, as for any error of the store. Its replacement was sent the same pointer, and the third failed the job.
Only the writer can make the object again, so a loss now redoes the round, as a wrong checksum did. Redoing had no limit but the round's timeout, so a store
that loses everything would have kept all workers busy for 20 minutes. The fifth loss in a round now fails the job.

## A rank whose upload never gets through

When the join moved to the engine, no rank could leave its rows here, since all go in step. So a file that the store never took failed the job, which had
succeeded before. We changed `drawn-leftover-*` to expect that. It was the wrong answer, as two independent reviews found, and the test requires success again.

| Option | Verdict |
|---|---|
| Leave any work at any time, as over links | Not built. It would end collectives that others wait in, and a replay would send what its predecessor had not |
| Only replace the slow worker | No cure if the store refuses the file whoever writes it |
| Leave only a lookup's rows, once the last wave is answered | Chosen, about 20 lines. Sends do not depend on time. The rank still saves its buckets and flags, however long that takes, so no keys are told again |

A new worker still does its predecessor's rows itself, and nobody leaves in a shuffle.
All eight seeds below 80 that draw the store pass, and in each only that rank left its rows. We have not timed what it gains on a slow link.

## Many small exchanges

Direct exchange gains most where exchanges are many and small. At 78410e4, on 32 workers under the model of AWS, [examples/relatives](../examples/relatives/main.go) was 9 to 14 times as fast
as through the store with 130 to 230 exchanges, and twice as fast with 17. For the join that ratio was 1.2, at cc7d2c7.
