# A test counted a hedged read against a filter

`TestAFilterForOneChromosomeReadsATenthOfTheTable` failed once on a busy machine, with 10.7% read where 6.6% is usual.

**Found by** our own CI, at a load of about 140.

**Cause.** The test adds up the ranges that are asked for, so a read that is slow and is sent again counts twice. That run's requests were not kept. With one large read stalled on purpose, the same job read 10.4%.

**Open.** The test is as it was, and can fail on a very busy machine. A fix needs requests that say whether they are hedges.

**Tries that failed.** Leaving out as many repeats as the report counts still failed with the stalled read. So did leaving out those that the proxy saw to be slow: it records a stalled request at once, and cannot see a slow client. Measuring again if only repeats passed the limit was undone: an independent check found that a bug which reads twice now and then could pass.
