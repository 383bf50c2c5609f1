# A review of the tests that changed after 08eb69c1

A reviewer who wrote none of the changes read every hunk, up to 812e840f, that took a line from a test. Its verdicts are model-labelled.
Nearly all are renames, are as strict, or follow a change of behaviour. Tests that were only added were not read, but for those below.

## Weaker, and mended

Each of these could be broken while the tests of its package passed.

| What was broken | Why no test failed | The test that now fails |
|---|---|---|
| `JobOf` takes files below a visible folder for the location's own | `TestAJobLeavesTheUploadsOfAJobBelowIt` had moved from `x/sub`, which is now refused, to `x/_sub`. It passed too | `TestAJobInAFolderBelowHasNoFilesInTheLocation` |
| An interrupted command does not take its saved rounds from the store | The gap's replacement covered only the coordinator's half | `TestAnInterruptedCommandCountsTheSavesThatItHasNotHeardOf` |
| The command never calls its standbys | A script of whole processes had given way to tests of two parts, and none of what joins them | `TestACommandCallsItsStandbys` |

## Weaker, and left

- **A standby's process telling of its success** has no test: only the deleted script reached `TellOfSuccess`. That script holds. It depends on a notice of 2 s, so it would fail in CI by chance.
- **The sort whose one bucket outlasts a worker** has 12,000 rows, and had 150,000. It still fails on 08eb69c1, and is exact in 76 s now. The 150,000 rows were run once, on a busy machine:
  exact and in order after 855 s, 229 rounds and 436 replacements. The old script allowed 600 s.
- **`finished-ranks-replay-*`** lets ranks 4 to 7 leave their rows as late, in one round. The script holds their uploads then, so the old assertion was wrong. Other ranks, rounds and reasons still fail it.
- **Drawn queries** in which DuckDB forgets a `USING` are compared with what our own binder makes of them. A mistake of the binder would excuse itself there.
- **The coordinator's budget of requests** is 111, and was 99. The log's entries now have copies.
- **A first roster that never fills** may take the round's 20 minutes to fail once one worker has come. It was one minute, or three after a takeover. The behaviour was changed on purpose.
- **112 calls at 88 a second** must keep their limits in 18 runs of 20, not in a single run.
- **The gap of `δ` beside `Δ`** became an ordinary test with no fix. It is still among the known issues.

The only new skips are for tests that protect a file as root.

## What was undone to see a test fail

| Undone | The test that failed |
|---|---|
| `JobOf` passing over any folder below | `TestAJobLeavesTheUploadsOfAJobBelowIt` |
| `keepManifest` | `TestAnOverwriteThatStoppedAmongTheDeletionsNeedsNoEarlierLog` |
| The coordinator's wait for an entry that is on its way | `TestAnInterruptedCoordinatorCountsASaveThatIsOnItsWay` |
| The deletion of the look at a report's first byte | `TestALineThatIsNotUnderstoodWritesItsReportWhereAValidOneWould` |
| `checkNoProgramsInput` for an invalid line | `TestALineThatIsNotUnderstoodWritesOnlyOverAnEarlierReport` |
| `reportInterrupt` | `TestACommandThatIsStuckInACallLeavesAReport` |
| `standbyHasJob`, `isNeedless`, and keeping a standby's report, each alone | `TestACommandWithoutItsStoreWaitsForAStandbyOnlyWhileThatLeads` |
| Passing on a standby's success | `TestACommandHearsThatItsStandbyLeadsAndHasSucceeded` |
| The check of a node's key; and TLS, without which the test hangs | `TestOnlyTheNodeThatWasAskedCanAnswerAndOnlyOverTLS` |
| `giveUpBuckets` | `TestASetIsDividedIfOneOfItsBucketsOutlastsAWorker` |
| The decoy's removal | `TestABucketThatProtectsParquetFilesKeepsTheEarlierOutput` |
| `checkNoOtherRelease` | `TestAnEarlierReleasesRoundsOutlastHarmToItsClaim` |
| `isLitter` | `TestTheSealOfACoordinatorThatMayNotAbortAndDiesIsRemoved`, `TestABucketLosesTheCopyOfADirectorysStagedFile` |
| The rule for file systems without births | `TestABackupIsToldFromARestoreWithoutBirths` |

The other closed gaps and deleted scripts were only matched to their replacements by name. Eleven deleted scripts were run again, and all hold. None that needs root was run, and no fix in Python was undone.

## The documents

All 146 promises are worded as strongly as in the review's list. P53 and P113 still had an exception for a bug that is fixed, and those are gone.
The README's 65 known issues are the 67 rows of the full list: one of its lines stands for three.
