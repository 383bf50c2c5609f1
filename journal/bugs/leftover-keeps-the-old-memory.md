# A leftover round kept the sizes of larger workers

A query that was resumed with less memory in a leftover round had its workers killed for their memory, in every rerun.

**Who found it.** An independent review of the engine: a sort with a limit, begun on 8 GiB and resumed on 256 MiB.

**Cause.** Some buckets had taken the pass, and its sizes decide which rows a `Top`, a `Combine` or a combiner lets out. So the planner rightly did not change them. But it had nothing else to do, and ran the pass with the sizes of 8 GiB.

**Fix.** Such a step begins again, and its files are discarded. A pass whose operators all ignore batches goes on with smaller sizes, as before, now under a new ID. Those operators are now listed, where the others were, so a new one is safe by default.

**A wrong guess.** We meant to begin again in `Replan`. But a round that is planned again cannot discard files. So it becomes a round with no work, labelled `undo`, and the plan after it discards them.

**Cost.** The step's work so far, and one empty round. Earlier steps are kept. The step keeps its shape, so if that does not fit either, it is divided only after a round has overflowed.

**Test.** `TestAStepBeginsAgainIfItsOpenPassOfGroupsWasPlannedForLargerWorkers`. `TestAnOpenPassOfFilteredRowsGoesOnWithSmallerSizes` holds the other half.
