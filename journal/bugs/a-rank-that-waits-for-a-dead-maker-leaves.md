# A rank that waits for a dead maker leaves

A healthy rank of a short shuffle sometimes leaves its work as late after another rank has died. The answer stays exact.

**Found by** `TestFaults/workers-killed-at-every-event-in-one-round-by-shuffle`: "a healthy rank left its work". It failed in one of five runs of the whole suite with one core for each worker,
and in 2 of 46 runs on busy cores. Version 0.1.0 was not tried, but `run/late.go` and `ask` are as they were in it.

**Likely cause,** from the events of a failed run. Rank 4 was killed after it had finished, and was evicted only 1.5 s later. Rank 7 turned to a second maker after `ask.Patience`, 0.5 s.
At `leastWindow`, 1 s, it found itself late. The gauge does not ask why a rank is late, so the wait for a dead rank counted against it.

**Fixed** by removing the judgement: [no rank leaves its work](../work-by-the-piece.md). If the dealer takes a healthy owner for late, second servers race it, and nothing is thrown away.

**Test.** The scenario demands what it did. Such scenarios have two cores for each worker, as in 0.1.0. One core each was tried to shorten CI, and is not enough for a demand on timing.
