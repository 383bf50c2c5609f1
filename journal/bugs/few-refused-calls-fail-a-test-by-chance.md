# A test of throttling failed by chance

One case of `TestRefusalsSlowTheSenderNoMoreThanTheyMust` took 1.46 tries a call, where it allows 1.45.

**Found by.** A run of CI.

**Cause.** Its 112 calls pause at random, and are too few to even that out. In 3,000 more runs the median was 1.37 and the most 1.446. The other five cases stayed clear of their limits in 80 to 2,000 runs each.

**Fix.** That case has the same limits, and 18 of 20 runs must keep them. A sender that passes them in one run of five now fails four times in five, where it had failed once.

**Test.** `TestRefusalsSlowAFewCallsNoMoreThanTheyMust` in `store`.
