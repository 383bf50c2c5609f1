# Paced writes

## The problem

S3 takes 3,500 writes a second under one prefix, which is 3.5 for each of 1,000 workers. With Lambda's burst, waves end quickly, each flushes a part, and all workers pass that limit together.
A part is refused only after its body has crossed the link, so each refusal spends the burst for nothing. The window of requests does not help, since it learns from the refusals.

## Options

| Option | Result |
|---|---|
| `Expect: 100-continue`, so that a refusal comes before the body | In a prototype it did not cure the waste |
| The writer sleeps until its next part is due | In a prototype, 10.8 s became 8.0 with Snappy. But the encoder sleeps too, which cost the slice 0.4 s |
| A token bucket for all of a worker's writes | Not built. Small writes are cheap to repeat and someone waits for each, and a rank that writes alone would be held to a thousandth of the limit |
| **A flush that is too early is put off.** The writer goes on, and the part grows | Below. Full parts and the last never wait, so no rate is capped |

The interval is 0.4 s, and grows with the ranks beyond 1,000.

## What it gains by itself

`bench/run model:burst` on a quiet machine of 32 cores, in turns, with [Zstandard from known matches](zstd-from-known-matches.md) on both sides. Every answer was verified.

| | Runs of one round, s | Runs that needed more, s | Median | The first round, median | MB to and from the store, median |
|---|---|---|--:|--:|--:|
| Without | 8.1, 8.2, 8.3 | 9.6, 10.7, 12.7 | 8.9 | 6.1 | 716 |
| With | 7.5, 7.9, 8.1 | 9.4, 10.0, 10.0 | 8.7 | 5.5 | 702 |

So it takes about 0.6 s off the round, far less than the prototype's 2.8. We think that the smaller output had already removed most refusals, by making fewer parts. The whole job's gain is within the noise.

**The next bottleneck is plain in the second column.** In half of the runs, a worker met one of S3's stalls, left its share, and the job needed another round. That costs about 2 s, and only work that counts by the piece can remove it.
