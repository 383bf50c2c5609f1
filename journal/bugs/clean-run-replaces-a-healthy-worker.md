# A join with no fault replaced healthy workers as "far slower than the other workers".

**How it showed.** An independent review saw it in nearly half of the runs of one table at 20 Mbit/s. `silent-for-three-nat-timeouts` also failed once in this way, when all workers had lost the store alike.

**Cause.** The rule gave its verdict after 1.5 to 4.5 s of lag, or half of the least after a crawl. A healthy worker's last reads can crawl for longer than that, and for those seconds no heartbeat
tells it from a slow link. Lag also grew while the store was out for everybody, and only a comparison with the median lag kept that from counting.

**Fix.** What tells a straggler from a healthy worker is that it does not catch up. It is now replaced once it has been behind for 12 s without a break, and slow for a third of that. Nobody's lag grows
while over a third of the workers are slow. That takes the place of four patiences, the rule for a crawl, the rule for a round's first 2 s and the median lag.

We recorded the heartbeats of runs on a very busy machine, with verdicts put off, and played them to both rules. Times are from the job's start.

| Runs | The old rule | The new one |
|---|---|---|
| 10 clean ones of that table | Replaces a worker in 5 | In none. The longest that a worker stayed behind was under 10 s |
| 27 in which all are slow, lossy or without the store alike | In none | In none |
| 3 with one slow link | Finds it at 3 to 4 s | 13 to 15 s |
| 7 with one worker short of CPU | 7 to 18 s | 18 to 23 s |
| 31 with one lossy link | 5 to 21 s | 14 to 23 s. In one the failure detector evicted it first, [which has been mended](lossy-worker-taken-for-frozen.md) |

**Test.** `TestOneHoldUpOfTenSecondsCostsNoWorker` and `TestTheLastToComeBackFromAnOutageIsNotReplacedForIt` in `internal/coordinator/straggler`.

**Cost.** A true straggler is found up to about 11 s later, so the benchmarks' goal of 5 s over a clean run is missed. If over a third of the workers are slow at once, this rule replaced none of them, [until that was mended](two-slow-workers-of-four-are-kept.md).
A store that is out for over 12 s while only a few workers need it still costs those, since that looks just like their being cut off from it.

**Review.** At 6 Mbit/s such a crawl could outlast the patience, [and still can on a link with a short queue](crawling-download-costs-a-healthy-worker.md).

**Tries that failed.** A lag of 12 s as the only condition: a lossy worker's bursts kept its lag under 6 s in some jobs, so it was never replaced.

**Since then.** This rule and its tests are [deleted](../one-rule-for-slow-workers.md). A join replaces no worker for being slow.
