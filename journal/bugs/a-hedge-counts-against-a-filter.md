# A test counted hedges and second copies against a filter

`TestAFilterForOneChromosomeReadsATenthOfTheTable` failed twice on busy machines, with 10.7% read where 6.6% is usual.

**Found by** our own CI.

**Cause.** The test added up every range that was asked for. The clock decides two kinds of those. Of 67 runs on two cores beside 14 busy loops, one passed the limit for a hedged read (10.3%), and two for a second copy of a late worker's work (11.3% and 18.1%). Both are what the system should do.

**Fix.** Each request now tells the server which try of its call it is, in the SDK's own header, which used to call every try the first. The test adds up first tries, and holds them to the same tenth, plus one reading of the chromosome by each worker for each piece of work that the report says was done again. Repeats may be at most half as many as first tries. An independent check asked for those two bounds, which the first version lacked. A bug that makes needless second copies would still pass here. Two checks are new, and hold in every run: the bytes that any request covered, and the sum on one worker, where nobody can make a second copy. The test of a dry run's reads had the same flaw, and leaves repeats out too.

**Test.** `TestStalledRequestsAreSentAgainAndReadsResume` checks the header.

**Tries that failed.** Leaving out as many repeats as the report counts still failed with a read that was stalled on purpose. So did leaving out those that the proxy saw to be slow: it records a stalled request at once, and cannot see a slow client. Measuring again if only repeats passed the limit was undone: an independent check found that a bug which reads twice now and then could pass. All three rested on the guess that hedges were the only cause. Only runs on starved cores, with each request printed, showed the second copies.
