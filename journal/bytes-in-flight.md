# A bound on the store's bytes in flight

**Problem.** [Waves](waves.md) halved the slice's time, and on real machines they gained nothing: 17.6 s on 64 workers where the old version took 16.4,
and 19.8 against 20.3 on 250. An all-to-all that needs the link for 0.1 to 0.3 s took 1.1 to 1.3, and a job now has up to eleven of them.

We did not count the lost packets, but the cure fits this cause, and with it workers stopped asking for detours. A download or an upload
fills the link's queue until it drops packets. A stream of a few kilobytes that loses its last packet waits for a retransmission timeout.
One of 62,000 streams always does, and every rank waits for that one.

## Options

The scale model on 250 workers and 17 machines, one run each. The old version took 20.3 s.

| | Waves | Seconds | The last rank has its partition | Retries a worker |
|---|--:|--:|--:|--:|
| No bound | 3 | 19.8 | 5.7 | 0.5 |
| No bound, fewer waves | 2 | 18.6 | 5.5 | 0.7 |
| | 1 | 18.0 | 5.6 | 0.9 |
| Socket buffers of 100 KB | 3 | 16.7 | 2.8 | 0.0 |
| | 2 | 15.9 | 3.0 | 0.1 |
| Two round trips and 20 ms of the link | 3 | 15.2 | 3.2 | 0.1 |
| That, with two parts in flight | 5 | 15.3 | 3.1 | 0.1 |
| **Two round trips and 10 ms** | 5 | 14.6 | 2.7 | 0.0 |

A smaller window for the exchange did nothing: 17.4 s against 17.6 on 64 workers. It was the victim, not the cause.

## Why this one

A connection's buffers hold what the link carries in two round trips and 10 ms. The round trip is the shortest handshake so far, so a far
store gets large buffers, and a full queue does not enlarge them. If the kernel would not grant enough for the path, or the link's rate is not
known, the kernel's own tuning stays.

## What we got wrong

We had [deleted small receive buffers](large-requests.md#slow-links) just before, having measured that they left a third of the link idle. That was with only
receiving bounded: uploads filled the queue, and the downloads' acknowledgements waited in it. And that test timed the store's client, where the harm
is done to others. On one machine with 16 ranks the loss was hidden too, since 240 streams seldom lose a last packet.

## Connections on a slow link

A drawn table (`make cliffs FLAGS="--plans 12"`) replaced healthy workers in clean runs at 20 Mbit/s. They read columns over 32 connections, each with the least
buffer, which together is eight times the link's queue. When the last few reads had the link to themselves they got a tenth of it, for up to 3 s; we suspect the
senders' estimates of the bandwidth. [The rule for a crawl](who-is-waited-for.md#a-crawl-is-better-evidence-than-a-stall) cannot tell that from a slow link.

| Four runs each, on a busy machine | Workers replaced | Seconds |
|---|---|---|
| 32 connections, before that rule | 0, 0, 0, 1 | 18.5 to 24.7 |
| 32 | 1, 2, 2, 4 | 19.7 to 22.5 |
| 16 | 0, 1, 4, 5 | 15.6 to 24.4 |
| **One for each 400 KiB/s of the link, and at least six** | 0, 0, 0, 1 | 16.4 to 22.8 |

So this is no worse than it was, and was not cured until [the rule grew more patient](bugs/clean-run-replaces-a-healthy-worker.md). Fewer than six would leave the link idle on a slow store.
The crawl itself was [traced later](bugs/crawling-download-costs-a-healthy-worker.md), and the least buffer of a download is now smaller.

## A long download beside uploads

It has [two and a half times that](the-main-jobs-seconds.md#on-the-flat-link), since its acknowledgements wait behind the parts.
