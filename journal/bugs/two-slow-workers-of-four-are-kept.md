# Two workers of four on very slow links were never replaced, and the round timed out

**How it showed.** In an independent check, two links of four stayed at 500 kbit/s, and the round passed its timeout of 90 s. Replayed once on each commit, b816a44 replaced both workers and took 25 s, and 8afa3d4 replaced neither and took 101 s.
One of two, two of three and three of four timed out too.

**Cause.** The heartbeats showed two. The usual rate is the lower median, so within 5 s it was that of the slow workers, who then kept pace. And [the more patient rule](clean-run-replaces-a-healthy-worker.md) lets nobody's lag grow while over a third are slow.
Besides, an attempt replaced at most twice the root of the ranks, which is 64 of 500 slow workers among 1,000.

**Fix.** Each worker is also compared with the fastest quarter. One that moves at under a quarter of their rate, while some worker is still fast, lags however many others do.
Often the healthy ones are soon idle, and may have become as slow unseen. The slow ones then lag after 24 s. A stall does not count, since an outage of the store looks like that.
The limit on replacements now counts only those whose successor has not proved fast.

**Test.** `TestManySlowWorkersAreReplacedWhileOthersAreFast` and the others in `internal/coordinator/straggler/many_test.go`, from 1 of 2 to 500 of 1,000.
Real joins with 1 of 2, 2 of 3, 2 and 3 of 4, and 4 and 6 of 8 slow links each replaced exactly those workers, and finished. The check's seed was exact in 3 runs of 3, in about 50 s each on an overloaded machine.

**Cost.** If all links become slow while a quarter of the workers stay idle for 36 s, the others are replaced. It used to take more than half. If over three quarters are slow, that still counts as all.

**Tries that failed.** Telling a stall by the worker's smoothed rate: that takes 11 s to fall, which was nearly the whole patience.

**Since then.** This rule and its tests are [deleted](../one-rule-for-slow-workers.md). A join replaces no worker for being slow.
