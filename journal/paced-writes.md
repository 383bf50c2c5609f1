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

## Every large write takes its turn

That was not enough. With [seals](seals.md) the burst took 0.95 of 0.1.0's time, so we traced each request of `model:burst`. These are one rank's parts, with a mark on those that were refused:

    part    1        2!       3!       4        2        3        5!       6        7        5
    began   3.4      3.7      3.7      4.1      4.3      4.5      4.8      4.9      5.3      5.7
    ended   4.1      4.2      4.4      4.8      4.9      5.3      5.6      6.9      6.8      7.2

A worker encodes its 322 MB in 1.4 s. Full parts and the last did not wait, a wave of 78 MB was two parts, and the saved partition and the upload's creation came in the same second: five writes, where 3.5 are allowed.
Each refusal cost 0.7 s and 55 MB of the burst. Those ranks then ran out of burst, looked late, and had their rows copied by the others. Ranks that were never refused ended at 5.1 s, and the round at 7.3.

| Change | Why |
|---|---|
| **A process's large writes begin at least 0.35 s apart** among 1,000 ranks, whatever they are | That is three in any second. Small writes do not wait, so a rank that alone writes many small files is not held to a thousandth of the limit. Among fewer ranks the interval shrinks to nothing, and among more the parts grow |
| **A wave and its seal are one part,** of up to 104 MiB | Alone this [had gained nothing](seals.md#what-seals-and-dealing-gain-with-the-burst), since the rest still passed the limit |
| Five waves for seven, of a half, one, one, three quarters and a half | Each write is a third of a second. A part takes 1.1 s on its one connection, so the last two must be smaller |
| A large share's upload is created when the round opens | That second has writes to spare |
| In a burst a part waits for no lane, and one that stalls is sent again at once | Both rules took the link to be full. The last part waited up to 0.5 s for a lane, and a hedge 1 s |
| Time in buffers is no lag | The lab's proxies take a whole part at once. The silence that followed was learned as the store's usual wait, so a stalled part was hedged after 2 s. Any proxy before a store can do that |

We left the model as it is. AWS's SDKs send `Expect: 100-continue` so that a request fails before its body, but we found no word that S3 throttles at that point, and a design that needs no refusals does not depend on it.
