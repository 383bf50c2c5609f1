# A filter could make a lookup shuffle, and lose a sorted table's order

**How it showed.** An independent tester found that `--plan lookup` on two workers of 256 MiB gave the right rows in the wrong order if the larger table's filter passed only
the later rows of each row group. The summary said that the answers had not fitted. Without the filter, and so with more rows, the order was kept.

**Cause.** The pilot sample reads the first rows of row groups, saw none pass, and counted no keys. When the waves proved too large, the planner tried once more
with four times that estimate, which was still far too low, and then shuffled.

**Fix.** After the second failure the planner leaves the estimate aside and tries its smallest waves, about 64 to a round. Only if those fail does it shuffle.
This holds whatever made the estimate too low. A join that writes none of the larger table's rows has no order to keep, and shuffles as early as before.

**Test.** `TestALookupKeepsTheOrderIfItsSmallestWavesFit` in join. `TestRowsWhoseAnswersNeverFitAreShuffled` now expects one round more.

**Cost.** A lookup that can never fit takes one more round before it shuffles. One that now keeps its order has the smallest waves for the rest of the job, which can be slower than a shuffle.
The tester's job took 5.3 s, against 1.8 s out of order and 4.9 s with no filter, in one run each on a busy machine.

**Tries that failed.** At first only a lack of memory ended the smallest waves. An independent tester found that a join of 3 s then failed after 109 s, with `--lifetime 10s` and row groups of 3 million rows.
Each wave expands a large page to reach its first row, and a smaller round still had 64 waves, so it was no shorter. Now the planner shuffles the rest once such a round outlasts its workers,
or when it would otherwise fail the job for its lifetime (`TestALastTryAtTheOrderGivesWayToAShuffleOnlyIfItDoesNotFitALife`). The try then costs a lifetime, or a few rounds of nearly that:
the tester's job takes 11 s.

**Open.** A round that outlasts its workers for another reason ends the try too, and the order is lost: `TestGapOneOverrunForAnyReasonEndsALastTryAtTheOrder`.

**Rejected.** Multiplying the estimate again and again would repeat the same waves for many rounds if it is near zero. A fairer sample would mend only one reason for a low estimate.

**Closed.** Waves are now [bounded by their rows](../planning-steps.md), so a shorter round has fewer, and no overrun ends a lookup: `TestALookupKeepsTheOrderIfItsSmallWavesOutlastALife`.
