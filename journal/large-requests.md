# Few, large requests

One thing deleted here has come back in another form: [a bound on a connection's bytes in flight](bytes-in-flight.md).

**Problem.** A prefix gives each of 1,000 workers 5.5 reads and 3.5 writes a second, so a worker should make about twenty large
requests and not 150 small ones. [Hedging](hedging.md) was tuned for the small ones, and had grown a ration with refunds and an override,
a doubling delay, a hurry for a file's last parts, and three rules for a part's size. Nothing slowed a sender that was refused.
[docs/store.md](../docs/store.md) says what took their place.

## How we measured

`test/slowstore` ran four copies of `bench/storeprobe -copy` against the model of S3. Each reads 328 MiB in eight ranges, two at a time,
puts one as a checkpoint, and stages them all as a file. "An exchange" is 30 more connections on the same link. "The limit" is the workers' share of
a prefix's requests in a job of 1,000, and the old client was told of the 1,000. The machine's load was 10 to 30. These are the store's
client alone, not a join.

| Two to five runs; old, then new | Seconds: median / worst | Requests a worker | Bytes sent for each stored |
|---|---|---|---|
| 625 Mbit/s | 6.2 / 6.3, 6.1 / 6.2 | 30, 17 | 1.00, 1.00 |
| With the limit | 7.0 / 8.2, **6.1 / 6.2** | 31, 17 | 1.19, 1.00 |
| With the limit and an exchange | 9.8 / 11.3, **9.2 / 10.5** | 31, 17 | 1.17, 1.02 |
| A burst of 300 MiB, four reads at a time; one run | 1.8 / 1.8, 1.9 / 2.0 | 30, 17 | 1.00, 1.00 |
| That, with the limit | 6.4 / 8.2, **3.0 / 4.7** | 49, 21 | 1.96, 1.26 |
| One request in 20 stalls | 6.4 / 7.4, 6.2 / 7.4 | 31, 18 | 1.04, 1.05 |
| A sixteenth of the bytes and the rate, the limit, an exchange | 12.3 / 12.5, **9.3 / 10.1** | 17, 19 | 1.00, 1.00 |
| 120 Mbit/s, and 30 times the waits | 11.6 / 12.4, 9.8 / 11.8 | 22, 25 | 1.12, 1.07 |

Most of the gain is the size of the parts. With the burst and the limit, the new parts and the old hedging took 3.7 s. What is still sent twice
there is, as far as we can tell, refused parts: the model refuses a part only after it has crossed the link, even with `Expect: 100-continue`.

## Pacing

Halving a window for each refusal, as TCP does, would hold it near eight against a store that refuses a fifth at random. So a refusal
takes one off and an answer adds a half. The price is that a sender which stays far over the limit has about a third refused.

| Small reads at once, on 512 connections; old, then new | Seconds: median / worst | Repeats |
|---|---|---|
| 112, at 89 a second; ten runs | 1.45 / 3.56, **0.91 / 1.32** | 144, 53 |
| 5,000, at 5,500 | 1.01 / 1.03, 0.85 / 0.92 | 102, 7 |
| 5,000, at 2,750 | 3.74 / 3.89, **2.27 / 2.38** | 2,052, 1,013 |

On a fake clock, 5,000 reads take 0.5 s if 2% are refused at random and 1.4 s if 20% are. They took 3.6 s while a refusal cut the
window to exactly what was in use, which threw away the room freed since the last poll.

## What each deletion cost

| Deleted | In its place | Cost |
|---|---|---|
| Part sizes that follow the workers, the waits and 503s | 0.65 s of the link | 0.1 s with the burst and no limit. The last part of a file is longer, and so is its copy |
| The ration, its refunds and its override | A token bucket that fills with time and with answers | A caller whose every request stalls waits up to 2 s for a token, where it waited 0.2 s |
| The doubling delay | The same bucket | None that we saw |
| The hurry, and leaving parts alone until their file is finished | The threshold includes half a copy's time at its share of the link, so it falls as the other parts end | On a fake clock, a store that holds every part for 8 s is sent a third twice before that is learned, and one that holds them for 2 s none. **We have not run this on the congested machines** that the hurry was made for |
| Rates learned from finished requests | One throughput, learned while they run | A connection at over about a tenth of the link's rate is not taken to crawl. If the rate is unknown, nor is the first |
| Writes of 256 KiB to a socket, and half of its buffer | Nothing | About 0.1 CPU-s in 1.1 |
| Small receive buffers and few downloads on [slow links](slow-links.md) | The caller makes few reads | Below |

On a fake clock, a part of 48 MiB that stalls costs 1.1 to 1.2 s, of which 0.65 is its copy, and one that crawls costs 0.5 to 0.9 s.

Two first guesses were wrong. Large reads were hedged at 200 ms of lag whenever an exchange began, four times a worker, until they got
the same allowance for their size as writes, and the throughput a shorter memory. And a hedge raised its own twin's threshold, which then looked healthy and ended the hedge.

## Slow links

| Seconds, and the median round trip on the link in ms; two runs | Both rules | Only few downloads | Only small buffers | **Neither** |
|---|---|---|---|---|
| 120 Mbit/s, one read at a time | 8.7, 18 | 6.2, 35 | 8.6, 18 | 6.1, 36 |
| Two | 7.7, 21 | 6.1, 55 | 7.6, 21 | 6.2, 58 |
| Five, with no waits | 8.2, 38 | 7.5, 61 | 8.1, 38 | 7.4, 61 |
| Five, with an exchange | 10.8, 42 | 10.6, 79 | 11.2, 43 | 10.7, 73 |
| 39 Mbit/s, one | 8.4, 35 | 6.3, 94 | 8.4, 34 | 6.1, 91 |
| Two | 7.3, 53 | 6.4, 94 | 7.2, 51 | 6.4, 94 |
| Five, with no waits | 7.1, 69 | 6.9, 97 | 7.7, 96 | 7.8, 100 |
| Five, with an exchange | 10.3, 81 | 10.1, 101 | 11.3, 86 | 10.4, 104 |

A small buffer shortens the queue by 20 to 60 ms, but only by leaving a third of the link idle while parts go the other way. The limit on
downloads matters only to a caller who starts five on the slower link. Both went. Packets here have 64 KiB, and the kernel uses BBR.

## From 38 and 52 requests a worker to 31 and 34

A trace of every request in the slice showed that all refusals were of reads, in the one second in which planning ends and the workers begin.

| Change | Requests fewer, of about 600 and 830 |
|---|--:|
| A build file goes whole to one rank, if none is over an eighth larger than a share | 32 |
| Parts of 52 MiB, not 48: six for the real share | 16 |
| The planner reads an eighth of a table's footers at a time, not all | About 70 refusals |
| A worker's window starts at two requests | About 160 refusals, with the burst |

An eighth at a time costs every job on S3 about 0.3 s, by our count of the waits.

Two changes lost. Keeping a closed window closed for 250 ms, not 100, saved about 15 refusals with the burst, and made 112 reads at 88 a second take over the 1.4 s that a test allows.
Hedging a part that is alone on the link half a second sooner hedged 440 of 975 checkpoints in the scale model, which were only sharing the link with the exchange.
