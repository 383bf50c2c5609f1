# A test counted a hedged read against a filter

`TestAFilterForOneChromosomeReadsATenthOfTheTable` failed once on a busy machine, with 10.7% read where 6.6% is usual.

**Found by** our own CI, at a load of about 140.

**Cause.** The test adds up the ranges that are asked for, so a read that is slow and is sent again counts twice. That run's requests were not kept. With one large read stalled on purpose, the same job read 10.4%.

**Fix.** If a run passes the limit only by its repeated ranges, the test measures that plan again, twice at most for both plans together. Each plan must still have a run under a tenth with every request counted, and every run is verified.

**Tries that failed.** Leaving out as many repeats as the report counts still failed with the stalled read. So did leaving out those that the proxy saw to be slow: it records a stalled request at once, and cannot see a slow client.

**Cost.** A bug that read a file twice only now and then could pass.

**Test.** That test.
