# With `--recovery round`, one death could keep a round that was too long from being planned again

**How it showed.** An independent tester ran a round of 20 s on two workers that lived for 14, and killed one after 7 s. The round was redone 20 times, never planned again, and the job failed with `lost 11 workers`.

**Cause.** A round counts as too long when a worker has spent nearly all of its life on one attempt. The two were now half a life apart, and the end of each ended the attempt.

**Fix.** When the end of a life redoes the round, every worker that has used over a fifth of its own hands over. The next attempt then has whole lives.

**Test.** `TestWorkersOfDifferentAgesComeIntoStepWhenAnEndOfLifeRedoesTheRound`.

**Cost.** Those handovers, in a round that is being redone anyway, and a cold start where a spare was too old.

**Tries that failed.** At first spares were left out. An independent tester found that one which had used between a fifth and a half of its life took the rank and ended the next attempt,
and that its successor was as old by then. Such spares are now dismissed too (`TestAnOldSpareDoesNotTakeARankWhenAnEndOfLifeRedoesTheRound`).
