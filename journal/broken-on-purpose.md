# Every promise, broken on purpose

A test that has never failed may not be able to. `make mutants` makes one wrong change at a time to the
system's code, through a build overlay, and runs the tests that should notice.

Writing the list showed three gaps before it ever ran. Nothing tested that the directory store syncs,
that a failed checkpoint write keeps a round from being saved, or that the real log (not the simulator's
model of it) fences. The sync was the awkward one, since no test can cut the power: a child process
installs a seccomp filter under which every `fsync` fails, and every write must then fail too, before its
name is visible.

With those three tests added, all twenty are caught. The table has the names that the tests have now. `panic` is a test that crashed.

| Promise | Broken on purpose | Caught by |
|---|---|---|
| 1 | skip the conservation check | TestARoundThatDoesNotAddUpIsRedoneAndThenFailed, TestSeeds, panic |
| 1 | trust a replacement's stream | TestAReplacementContinuesOnlyTheSameStream, TestSeeds, TestAMachineAcceptsOnlyThisJobThisAttemptAndThisHolder |
| 1 | take a batch twice | TestAReplacementContinuesOnlyTheSameStream, TestSeeds |
| 1 | leave out a file that was not closed | TestErrorsEndAJobInBoundedTime |
| 1 | commit without covering the input | TestNoCommitUnlessEveryRowIsAccountedFor |
| 2 | skip the sync of a file | TestNoWriteToADirectorySucceedsWithoutASync |
| 2 | skip the sync of a directory | TestNoWriteToADirectorySucceedsWithoutASync |
| 2 | report a checkpoint whose write failed | TestARoundIsNotSavedWithoutItsState |
| 2 | use a corrupt checkpoint | TestWhatTheStoreLosesIsComputedAgain |
| 2 | drop the log's fence | TestACoordinatorThatWasTakenOverSavesNothing |
| 2 | accept an older attempt's checkpoint | TestACheckpointOfAnOlderAttemptOrHolderIsIgnored, TestSeeds |
| 3 | open the next round before it is logged | TestARoundThatDoesNotAddUpIsRedoneAndThenFailed, TestSeeds, TestTheNextRoundOpensOnlyOnceEveryRankIsInTheLog, panic |
| 3 | count one rank's checkpoint twice | TestTheNextRoundOpensOnlyOnceEveryRankIsInTheLog, panic |
| 3 | open a barrier early | TestABarrierOpensOnlyWhenAllHaveCome |
| 4 | take a replaced worker's frames | TestSeeds, TestAMachineAcceptsOnlyThisJobThisAttemptAndThisHolder |
| 4 | take an older round's frames | TestSeeds, TestAMachineAcceptsOnlyThisJobThisAttemptAndThisHolder |
| 4 | take another job's frames | TestAMachineAcceptsOnlyThisJobThisAttemptAndThisHolder |
| 4 | let a replaced worker back in | TestACheckpointOfAnOlderAttemptOrHolderIsIgnored |
| 4 | give a rank two holders | TestAnInvocationDeliveredTwiceGetsOneRank, TestSeeds |
| 5 | finish without a missing rank's stream | TestAReceiverThatReadsNothingHoldsNoMoreThanItsBuffer, TestAReplacementContinuesOnlyTheSameStream, TestAMachineAcceptsOnlyThisJobThisAttemptAndThisHolder |

The simulator (`TestSeeds`) misses two that it could have been expected to catch. It has only one job, so
it never sends another's frames; and it does not judge a replaced worker being let back in, since the rounds that
it saves are still right.
