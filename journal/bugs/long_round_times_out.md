# A round that was too long for any worker timed out instead of being planned again

**How it showed.** An independent review opened such a round five minutes into lives of 15. The job failed at the round timeout of 20 minutes.

**Cause.** Only a worker that had spent four fifths of its life on a round showed that it was too long. Here that would have been the first worker's replacement, after 25 minutes.

**Fix.** Any worker that reaches its deadline in the round counts, if the round would time out within its replacement's life.

**Test.** `TestARoundThatOutlastsUsedWorkersIsPlannedAgainIfItWouldTimeOutOtherwise` in internal/coordinator.

**Cost.** With the defaults, a worker that reaches its deadline over five minutes into a round now costs the round, and not only its own share. Workers hand over beforehand unless the round takes half as long again as was expected.
