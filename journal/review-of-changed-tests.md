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
| A standby does not tell of its success | Only a deleted script reached `TellOfSuccess` | `TestAStandbyThatFinishesAJobTellsItsCommand`, on a clock that stands still during the notice |

## Made strict again

- **The sort whose one bucket outlasts a worker** runs with 150,000 rows again, beside the 12,000. They took 848 s and 224 rounds, and 855 s on another day. The limit is 1,200 s.
  The old 600 s only bounded a script that was expected to fail, and we know of no build that finished in them.
- **112 calls at 88 a second** must keep to 1.4 s in each of 20 runs. Of 20,000 runs none took over 1.24 s, but 12 took over 1.45 tries a call, since pauses are random.
  So one run of 20 may, and the mean must stay within 1.41, where the median is 1.37.
- **Drawn queries in which DuckDB forgets a `USING`** are no longer judged by our own binder. The generator spells the inner join in another way for DuckDB, and the binder's test has lost its excuse for them.
  That test then ran on about 400 seeds, where CI has 8, and three queries failed. In 197/56 the new spelling was wrong, and is mended. 350/32 and 233/5 have no such join, and still fail.
  Both pass with DuckDB's optimizer off.

## Weaker, and left

- **The coordinator's budget of requests** is 111, and was 99. It records what a job takes, and rose in ce42e571, which gave each log entry and verdict a copy, since one lost object had cost a job its saved rounds.
  The old figure would forbid that fix. The allowed growth is still 7%.
  exact and in order after 855 s, 229 rounds and 436 replacements. The old script allowed 600 s.
- **`finished-ranks-replay-*`** lets ranks 4 to 7 leave their rows as late, in one round. The script holds their uploads then, so the old assertion was wrong. Other ranks, rounds and reasons still fail it.
- **A first roster that never fills** may take the round's 20 minutes to fail once one worker has come. It was one minute, or three after a takeover. The behaviour was changed on purpose.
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
| The decoy's removal | `TestABucketThatProtectsAFolderOrAKindOfFileKeepsTheEarlierOutput` |
| `checkNoOtherRelease` | `TestAnEarlierReleasesRoundsOutlastHarmToItsClaim` |
| `isLitter` | `TestTheSealOfACoordinatorThatMayNotAbortAndDiesIsRemoved`, `TestABucketLosesTheCopyOfADirectorysStagedFile` |
| The rule for file systems without births | `TestABackupIsToldFromARestoreWithoutBirths` |
| The refusal of a wrapper that passes on no input | `TestAWrapperMustPassOnItsInputIfTheProgramNeedsThat` |
| The narrower names of sessions and credentials | `TestANameThatOnlyResemblesASessionsOrACredentialsIsASetting` |
| The search of pip's log and output | `TestAnOutageOfPipsIndexIsNoRefusal` |
| The status after a guessed processor | `TestARefusalIsAFailureIfAnOutageMadeTheCommandGuessTheProcessor` |
| Packing a filter's list | `TestALongListIsPackedAndKeepsItsItems` |
| The look for partition columns in footers | `test_imported_files_that_lack_their_partition_column_do_not_replace_their_iceberg_table` |

The other closed gaps and deleted scripts were only matched to their replacements by name. Eleven deleted scripts were run again, and all hold. None that needs root was run, and only one fix in Python was undone.

## The documents

All 146 promises are worded as strongly as in the review's list. P53 and P113 still had an exception for a bug that is fixed, and those are gone.
The README's 65 known issues are the 67 rows of the full list: one of its lines stands for three.

## After 0.1.0

A second reviewer, who wrote none of the changes either, compared 46f0165c with "Expect a glob to be refused beside the failed job whose files it would match". Its verdicts are model-labelled.
A script left out the lines that had only moved, and cut each hunk to 14 lines a side. Deleted tests were judged by their names and by the mechanism that went with them, and only a few were read.
Of later changes, only those in the table were judged. Two tests had lost a part, and have it back. No other was found to be weaker without a change of behaviour that the documents state.

| Test | Verdict |
|---|---|
| `TestAJobKeepsToItsRequestsAndBytes` | As strict. Its budgets are the same. It leaves out the repeats that the proxy saw, where it subtracted those that the report counted. The one new allowance is a look at an object for each repeated completion of that object |
| `TestWorkersDownloadWhileTheJobIsPlannedAndKeepTheirTickets` | As strict. The plan waits for the answers and not only for the requests, and the assertions are the same |
| `test_a_job_fails_if_its_input_is_swapped_and_put_back_in_every_attempt` | It holds the same limit of three attempts. But its predecessor failed a job for a file that came and went in every attempt, which is excused. That excuse was [too wide, and is mended](bugs/input-restored-within-a-round.md) |
| `test_a_finished_job_is_not_reported_once_its_table_has_an_unfinished_part`, removed | It covered the guess at whether a finished program is out of date. Without the job's run id, that command is refused whatever the table holds. With it, the job is reported, and the table's visible files are those that it read |
| The check of the promises allows the deletion of decoys | Narrow enough. The key must be that of a replaced file with the id zero, in the same folder, and the commit must be in the store. No file has such a key |
| `test_a_txn_outlasts_deltas_retention` | It expects a refusal in place of a report. That refusal needs the txn's record, so the test still fails if the record expires |
| `TestALookupFailsUnlessEveryAnswerArrives` and `TestALookupTakesNoAnswersToAnotherRequest`, removed | Receipts replace the count and the checksum: `TestAWaveJoinsNoRowUnlessEachKeyGotItsOwnAnswerOnce` |
| `TestLostFlagsAreToldTheKeysOfTheirOwnMorsels`, and the tests and the path of `test/pairs` for even writing | No table is dealt out of order without even writing. A mutant still tells the keys of another morsel |
| `TestEachAnswerKeepsAWatchdogQuiet` | Its other half is `TestEachWriteKeepsAWatchdogQuiet` |
| The tests of pauses after refusals | They have the same limits and numbers of runs. Their seeds count from 0, and so were not picked. They try the same pauses each time |
| `TestFaults` | Its scenarios and limits are the same. Fewer may run side by side, since all take their cores from one budget |
| The comparison of expressions with DuckDB | It allows a few last bits only for functions that 0.1.0 lacked |
| Tests of variables, time zones, questions to nodes, stale lists and origins, removed | Their mechanisms are gone. `test_run_id.py` and `test_own_files.py` hold the refusals that replace them |
| Gaps that became tests of limits | Those that were read assert the result that their limit describes. The script of two clocks takes either winner, as its limit does, and requires a whole output and a refusal if the clocks agree |
| `test_the_next_commit_remembers_a_rollback` | It had lost its overwrite, which is back. A txn from before the rollback is then refused, where 0.1.0 reported it |
| `test_an_equality_delete_counts_only_for_older_files` | It had lost its overwrite from the table's files, which is back as a refusal |
| `TestRandomFiltersAndPartitionings` | As strict. Its files name a trusted writer, without which nothing would be skipped |
| `TestWhatIsTrustedOfRealWritersIsTrue` | Stricter than the test of fastparquet's categoricals: it compares all that is admitted of 15 writers' files with their rows |
| `TestNoFileIsPublishedThatAnInputsGlobWouldFind`, `TestAStoredPartitionValueMustBeOneThatItsPathCanMean` | Each follows a new refusal, and asserts it |
| `TestATableThatLacksAFileIsNeitherReadNorAddedToByAnotherGen`, `TestAReplacementAcceptsTheFilesThatItsPredecessorWrote` | The same `gen` may finish its tables, and another is still refused. The second writes the files first, so that they are there to be accepted |
| `test/pairs` forges no shortage for a set of one row | Right. A job must fail if one row has no room, so that forgery had no right outcome but a failure. The shortage in an empty part is still forged, and [was fixed](bugs/empty-part-of-a-sort-has-no-room.md) |

A third reading, also model-labelled, compared the tests of barring, takeovers, spread, gaps, SQL's binder, uploads, reading ahead and Python's identity, txns and misread files function by function, wherever each had moved. It also read all changes from the commit above to 7bd24026.

| Test | Verdict |
|---|---|
| Those of the coordinator, the store and reading ahead | As strict. They follow moved packages, and assert the same |
| `TestAShareIsFetchedOnceAndInFewRequests` | It counts neighbouring pieces as one request, as the fetcher sends them, and allows 8 where it allowed 12. The bound on bytes is the same |
| `TestZstandardIsChosenOnlyWhereTheLinkIsTheLimit` | The threshold moved with the encoder. A new row holds the other side of it |
| Removed tests of variables, plugins, zones, stale lists, misread own files and even writing | Judged by name. Their mechanisms are gone |
| Libraries that change under a job | They fail a resumed job where they refused a finished one's command. A run id reports a finished job |
| `TestFaults` gives timed scenarios two cores a worker again | Not judged: this reader made that change |

The same reader compared the system tests before and after seals, dealing and the route through the store, none of which it wrote. Of the packages' own tests it saw only which were removed.

| Test | Verdict |
|---|---|
| Fault runs that were triggered by `accepted`, and are by `sealed` | As strict. A rank is accepted only at the round's end |
| The stories of leftover rounds | They still demand that rows change rank, and forbid a further round where no flags are needed and under three workers die |
| The doctored records of `test/promises` | Stricter: overlaps, hints, foreign rows and unsealed prefixes are new |
| `*-loses-match-flags-by-shuffle` | Weaker, and rightly: second servers that join the rows again have the flags, so no retelling is due. The lookup's twin still demands one |
| A cut-off corner, and lost objects of the exchange | Stricter: nobody may be replaced, and no round redone |
| `TestAJobKeepsToItsRequestsAndBytes` | **Weaker.** A worker has two more requests for its seals, and each deal adds to the budget, so needless deals would pass |
| `*-finished-ranks-replay`, which became `*-sealed-ranks-die` | **No fault run reaches the engine's replay** |
| Tests of leaving, resting, copied chunks and the engine's own way through the store, removed | Judged by name. Their mechanisms are gone |
