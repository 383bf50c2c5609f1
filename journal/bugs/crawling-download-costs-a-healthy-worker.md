# On links of 6 Mbit/s, a healthy worker's download could crawl for so long that the worker was replaced

**How it showed.** An independent review joined six files, each a single row group of 300,000 rows, on 8 workers, from S3 and with no fault. A worker's download fell from the link's 750 kB/s to a steady 45 kB/s
for 13 s, and then went back. In 8 such runs, 7 had a worker that lagged for 6 s or more, and 2 replaced workers.

**Cause.** The link was idle, and the sender held back. Each of a worker's six connections could have 64 KiB in flight, which together is three times the link's queue, so they lost many packets.
BBR takes steady losses for a rate limit, and keeps to the rate that it has measured for 48 round trips, long after the other downloads have ended. At so low a rate each of those takes about 0.2 s.
`ss` showed such senders with a pacing gain of 1, a bandwidth of 0.5 to 0.7 Mbit/s, a round trip of a few milliseconds and an open window.

**Fix.** The least that a download may have [in flight](../bytes-in-flight.md) is 20 KiB, so six fit the queue. A connection that is opened for a hedge or a retry keeps 64 KiB, since its link may be losing packets anyway.
So does one with larger packets than 10 KiB, as on loopback. The rule for stragglers is unchanged, and so is every link of over about 50 Mbit/s.

**Test.** `TestASlowLinksDownloadsFitItsQueueTogether` and `TestARepeatedTryHasEnoughPacketsInFlightToNoticeALoss` in `store`. In 24 runs of that join no worker was replaced, and the longest lag was 2.4 s.

**Cost.** None that we measured: those runs took 62 to 67 s, and with 20% loss on every link the workers moved as many bytes as before. A download now gets less of a slow link while other traffic keeps its queue full.

**Review.** A far store is not slowed, since the buffer grows with the round trip: over a delayed link of 1 to 20 Mbit/s and 20 to 100 ms, one connection with these buffers got 92 to 96% of the link.
But a process goes by its shortest round trip to any store. With one store at 1 ms and another at 100 ms, a connection to the far one got 189 kB/s of 20 Mbit/s, where it had got 383.

**Open.** A much shorter queue than the lab's 128 KiB can still overflow, and a download that crawls for longer than the patience still costs its worker. With queues of 20 to 72 KiB that join
replaced a healthy worker in 1 run of 24, at 32 KiB. We did not trace that run, and tried no further fix. The window cannot be smaller than two packets, and the rule cannot tell such a crawl from a slow link.
`TestGapAHealthyWorkerIsReplacedIfItsDownloadCrawlsForLong` in `internal/coordinator/straggler` plays a crawl's rates to the rule.

**Tries that failed.** 32 KiB in flight: one run of 8 still replaced a worker. 20 KiB on every connection: with only two jumbo packets in flight a loss is noticed by a timeout,
so with 20% loss towards the store the workers moved about 40% less, and their requests ran out of time in three runs of three.

**Since then.** This rule and its tests are [deleted](../one-rule-for-slow-workers.md). A join replaces no worker for being slow.
