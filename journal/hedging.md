# Hedging requests to the store

**Problem.** With a model of S3's waits, the main job's share took 20 s where it had taken 12. One request in 500 waits for
seconds, and we gave a try up only after 2 to 4 s of silence. A thousand workers make a hundred thousand requests, so every
round would meet one. [Much of what follows has since been replaced](large-requests.md).

## What others do

| Who | Rule | For us |
|---|---|---|
| Dean and Barroso, *The Tail at Scale* | Send a second request at the 95th percentile, and cancel the loser | The idea. But a worker makes under 200 requests, too few for a high percentile |
| AnyBlob | Restart a request when a socket operation takes 500 ms | A fixed time, wrong for a store that is slower |
| Skyrise | Restart a request of 8 to 16 MB after 2 s | About what we had |
| AWS's C client | Learn a timeout for a part's first answering byte, of a second or more, after a warm-up | Time the wait, not the transfer. But our workers have finished by the end of a warm-up |

## How we measured

`test/slowstore` runs copies of `bench/storeprobe -copy`. Each reads 304 MiB in ranges and writes it to a staged file, as a
worker does, over a link of its own shaped by `tc`, to versitygw behind the model. The link needs 4.1 s. There were 8 copies,
with the six connections of a worker in the full mesh and three reads of 8 MiB in flight, unless a table says otherwise.
Builds took turns. **Other work kept the machine's load between 100 and 600**, so differences under 0.3 s mean nothing, and
with 8 to 24 samples the 99th percentile is just the second worst. The losers are one-line changes to the winner, as described.

## When to hedge

We made the tail ten times as common, one request in 50, so that a few workers meet it. Three runs:

| Policy | Seconds: median / second worst / worst | Worst `Finish` | Repeats in 78 requests |
|---|---|--:|--:|
| Before: cut off after 2 to 4 s of silence | 5.65 / 8.20 / 8.22 | 2.57 | 1.2 |
| **Learned delay on lag, both tries run** | 4.89 / 5.23 / 5.25 | 0.64 | 2.3 |
| The same, but the hedge replaces the first try | 4.83 / 5.04 / 5.25 | 0.62 | 2.3 |
| Learned delay on elapsed time, whatever has moved | 5.19 / 6.22 / 7.17 | 2.53 | 3.9 |
| Fixed delay on lag, 200 to 500 ms, no ration | 5.01 / 5.54 / 6.21 | 0.77 | 2.2 |

On the model, replacing is as good as racing, and a fixed delay nearly so. They lose elsewhere.

| A store with eight times the waits; 8 reads in flight; two runs | Median / worst | Repeats | Bytes sent |
|---|---|--:|--:|
| Before, with 16 connections | 6.57 / 7.83 | 0.1 | 1.00 |
| **Learned**, with 32 | 5.82 / 6.35 | 4.9 | 1.01 |
| Learned, no ration | 5.86 / 6.39 | 4.2 | 1.01 |
| Fixed | 6.06 / 6.44 | 47.5 | 1.20 |

| A full link: 128 MiB at 100 Mbit/s, 16 connections, 6 reads in flight, the tenfold tail; one run | Median / worst | Repeats in 34 | Bytes sent |
|---|---|--:|--:|
| Before | 14.8 / 15.1 | 0.4 | 1.02 |
| **Lag** | 14.8 / 15.1 | 3.6 | 1.04 |
| Elapsed time | 17.0 / 19.7 | 22.0 | 1.09 |

Elapsed time cannot tell a slow request from a shared link. Silence can, but misses a request that crawls. Lag covers waiting,
stalling and crawling with one number, and so with one learned threshold. It still hedges one request in ten on that link for no gain.

The ration earned nothing above, so we tried it on a fake clock: four callers learn a wait of 30 ms, then the store changes,
and they make 100 more requests. Means of 100 runs. This store does not get slower when it is asked more, which flatters hedging.

| Tries for each request, and seconds | All waits near 600 ms | Erratic: median 60 ms, sigma 2 |
|---|---|---|
| **Learned, rationed** | 1.08, 18.5 | 1.19, 5.8 |
| No ration | 1.18, 18.6 | 1.28, 4.6 |
| The hedge replaces the first try, no ration | 1.27, 20.2 | 1.35, 4.9 |
| Fixed delay, no ration | 2.39, 15.4 | 1.30, 3.8 |

So the ration more than halves the extra load on a store that has just become busy, which is when load hurts, and it costs
time on an erratic one. A plain budget of 5% would also starve the hedges that work, so one that is answered in the usual time is free.

## A prefix's limits decide the sizes

We expected backing off to be the answer to 503. It is not: a thousand workers at 625 Mbit/s send 9,300 parts of 8 MiB a second
where a prefix takes 3,500, and the model refuses a part only after it has crossed the link. With the limits cut to eight
workers' share of a thousand, and the model's own tail, two runs:

| Parts | Reads | Median / worst | Repeats | Bytes sent |
|---|---|---|--:|--:|
| 8 MiB, before | 8 MiB | 10.3 / 12.1 | 54 | 2.26 |
| 8 MiB, hedged | 16 MiB | 10.9 / 13.7 | 53 | 2.37 |
| 32 MiB after a 503 | 8 MiB | 7.0 / 8.7 | 60 | 1.17 |
| 32 MiB after a 503 | 16 MiB | 5.9 / 6.8 | 5 | 1.25 |
| **Also 22 MB from the start, by the number of workers** | 8 MiB | 7.2 / 8.6 | 64 | 1.00 |
| **The same** | **16 MiB** | **5.1 / 5.3** | 1 | 1.02 |

Reads of 8 MiB meet their own limit, at 6.9 s, and their size is the caller's to choose. Large parts are not free: the median
`Finish` took 0.9 s in the last row, and 0.3 s with small parts and no limit. So parts stay small in small jobs.

A slow store wants large parts too, when connections are few. At eight times the waits and six connections, the median was
10.2 s before, 9.5 s with hedging alone, and 7.6 s with parts of what a connection could move during one wait.

## A real join

The main job's share on 8 workers at 625 Mbit/s, with the model before versitygw, in turns, at a load of about 40. Every answer was verified.

| | Seconds | Repeats, in about 1,270 requests |
|---|---|---|
| Before | 21.8, 15.0, 15.1, 15.0, 21.7 | 0 to 5 |
| Hedged | 15.1, 14.1, 13.9, 13.7, 14.3 | 7 to 34 |

## Losers

Cancelling a request does not undo it. The danger that we had not foreseen was a hedged *removal*: `--overwrite` removes
`_SUCCESS` and publishes a new one at once, and the loser may land seconds later. Waiting for every loser would undo the gain,
so only a later change to the same key waits. SeaweedFS honours `If-Match` in a batch of deletions, and versitygw does not.

A hedge could have sent a part under a second number, so that no loser can change an ETag. We did not try it: S3 is documented
to want consecutive numbers with checksums. Publishing asks for the parts' ETags instead, and only after a refusal.
In 150 races on each server between a part's twin and two completions, every object was right.

## CPU, and the first byte

A profile of 1.7 GB each way on loopback came to 0.4 CPU-s for a worker's share: 46% system calls, 19% copying, 5% CRC-32 and 4% the
hash. Bodies were already unsigned, and reads go straight to the caller's buffer. One of a write's two copies is forced by
`net/http`, which hides the body from the connection; avoiding it would save about 0.03 s, so we left it. In the runs above,
the new build took 0.9 to 1.1 CPU-s where the old took 0.8 to 0.9. None of this was measured over TLS.

Opening a bucket takes 4 to 12 ms. Reading the system's certificates takes 16 ms, and now happens while the worker starts.
`Stage` no longer waits for S3, which takes one request out of the writer's way.

## On congested machines, a fifth of the output is sent twice

256 workers, sixteen to each of 16 test machines whose network was the limit, wrote 87 GB of output and sent 97 to 117 GB. The model does not
show this, since there each worker has a link of its own.

| Tried | GB sent | The job, s |
|---|--:|--:|
| As it is, on one set of machines | 110, 104, 103, 103, 97 | 52.0, 47.0, 44.3, 42.1, 42.5 |
| Hedging a part only while at most three are under way, on another set | 117, 108 | 51.1, 49.9 |
| Four parts under way and not sixteen, on that set | 106, 109 | 45.8, 47.4 |

We first took the falling figures of the first row for the gain of two new rules, and then found that neither had applied to parts at all. So that row is
the spread of these machines, and neither change was kept. Only the first run on each set was verified.

Then we logged every try, which we should have done first. A part crossed to its gateway at once and waited 2 to 10 s for the answer. Two
rules sent it again. Its timeout was fixed when the call began, at 4 s, since all of a worker's first parts begin before any is answered. So tries were
cut off sooner than they would have been hedged, and the copies made the queue longer. And the last parts of a file were hedged after 2.5 s whatever had been learned.

| 256 workers on a third set of machines, 87 GB of output | GB sent | The job, s |
|---|--:|--:|
| As it was | 128 | 70.8 |
| No try cut off before 30 s | 99 | 58.7 |
| That, with three parts under way | 102 | 58.4 |
| That, hedging only the last parts | 101 | 58.4 |
| No hedges and no cuts, which would not do on S3 | 87 | 54.3 |
| **The timeout is read when it is due, and a part that the store has is not hurried** | 94, 97, 94 | 61.5, 61.3, 61.1 |

Plain TCP between the machines ran at 235 to 256 MB/s for the first five rows and 175 to 268 for the last, so compare its bytes and not its
seconds.

At full size that was not enough. 1,000 workers sent 467 GB for 344, and in the next run one of the store's gateways, holding 10 GB, was killed for its memory. So we replaced the
question. It had been whether a part is unusually slow, which on these machines a fifth of them are. Now it is whether anybody waits: **a part that the store has received is not
hedged until its file is finished**, and is cut off after no less than 10 s. On S3 that should cost little, since the copy uses the link for as long then as earlier.
The same job then sent 365 GB, and 345 under the model.
