# A rank that abandoned its sends hid that a step was not deterministic

**How it showed.** A Go program sent random data, and also called `Abandon`. Of 842 runs with faults, 23 ended with status 0 and ranks that disagreed. Such a step breaks a rule, but the promise is that this never gives a wrong answer. Who found it was not recorded.

**Cause.** A receiver that has all of a stream does not look at a replacement's copy. Only the round's totals show that the two differ, and they were not compared once any rank had abandoned anything.

**Fix.** An abandoned stream is empty at both ends, unless another worker of its rank sent in it. So the totals are now compared unless an abandoner had another worker in the attempt, or passed no receive function.
A lookup's rank that leaves its rows always passes none, so nothing changes for joins.

**Test.** `TestARankThatAbandonsDoesNotHideThatAnotherIsNotDeterministic` and `TestARankThatAbandonsAndDoesNotReceiveCostsNoRound`.

**Cost.** A checkpoint and a milestone each have one more optional flag. Without the checkpoint's, the totals are not compared, as before, so no version was raised.
A coordinator that takes over does not know which ranks had two workers. It redoes a round in which a replacement has abandoned streams that were not empty.

**Second fix.** If the abandoner is a replacement, which is what `Abandon` is for, its receivers rightly have batches that are in nobody's totals. That still excused the whole round, and so did an abandoner that did not receive.
Now each checkpoint brings a `wire.Ledger`, which splits its digests by all-to-all. The ledgers must add up before the first all-to-all in which a rank abandoned or did not receive.
In that one they must too, but for the abandoners' streams. This holds for joins as well.
The tests are `TestAReplacementThatAbandonsDoesNotHideWhatItSentBefore` and `TestAReplacementThatAbandonsDoesNotHideAnotherSenderOfThatAllToAll`.

It costs about 90 bytes for each all-to-all, and for the collectives between two, in each checkpoint that a worker sends and in each heartbeat that has a milestone. That is 1.5 KB at most. They are not logged. If a checkpoint lacks them, the round is excused as before, so no version was raised.

**Review.** The first ledger had a sum for each sender's rank modulo 8, so an abandoner hid an eighth of the senders, and through the store all of them.
Now sum i has each digest times its sender's rank to the power i, modulo a prime. From eight such sums any seven senders can be taken out exactly, whatever their ranks.
Through the store that holds below 144 ranks, where no rank passes on another's batches. The tests are `TestLedgersBalanceUnlessASenderThatIsNotExcusedDiffers` and the second one above.
The first ledger also wrote its empty stages into every heartbeat of a join, over 300 bytes of zeros: `TestALedgerTakesNoRoomForStagesThatHaveNotCome`.

**Open.** What the ledgers do not compare can still hide a step that is not deterministic.

*After the abandoned all-to-all, nothing tells such a step from a sound one,* so the only fix is to redo the rounds of both, which failed. Rank 1 asks rank 0 a question and dies. Its replacement abandons the question, and gets the first answer. Then rank 0 is replaced, has no question, and answers otherwise.
That is a lookup, and is exact: `TestAnAnswerThatChangesSinceItsQuestionWasAbandonedCostsNoRound`. A rank 0 that ignores the question and counts its own calls sends the very same bytes:
`TestGapAReplacementThatAbandonsHidesALaterCollectiveThatIsNotDeterministic`.

*In the abandoned all-to-all,* no sender is compared if eight or more abandon: `TestGapEightRanksThatAbandonHideAnotherSenderOfThatAllToAll`. Nor is any if a rank does not receive in it, or if it goes through the store among 144 ranks or more,
whose objects mix the senders. Nor is anything after a round's eighth all-to-all. A receiver may finish and die before it is known who abandons, and any set of senders may, in any all-to-all.
Each one that is taken out costs a sum. So to compare all the others, every checkpoint of every job would need one for each stream. Those grow without a limit, and a round's with the square of the ranks, where a worker's memory and messages must be bounded. The only other way is to redo what cannot be compared, which failed.

**Tries that failed.** Both were built and run.

- To compare the ledgers after the abandoned all-to-all too. That caught the rank that counts its calls, and redid the round of the sound lookup above.
- To redo a round whose totals are excused if two or more of its ranks were replaced. That closed the gap's tests as they then were, and broke that of the sound lookup and both fault tests that it was run against, `leftover-owners-die-as-it-abandons-*` and `leftover-all-workers-killed-late-*`.
  They require that such a round is saved, since a job whose workers die in every attempt would otherwise never end.

**Closed.** No program but the join can abandon any more, and the join checks what the ledgers do not: see [only-the-join-abandons](../only-the-join-abandons.md). The two tests of the gaps remain, without `Gap` in their names, to show the ledgers' limits.
