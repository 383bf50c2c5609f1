# A command with `--overwrite` that was refused for its links cost an unfinished job all its saved rounds

**How it showed.** Our own documents admitted it, and a test showed it: after the refusal, the unfinished job's command began again from nothing.

**Cause.** Links can be tried only after the claim. The sweep after the claim destroyed the earlier job's staged files, that job removed its own checkpoints if it was running, and no job could get a location back.

**Fix.** The sweep spares the files of jobs whose logs are in the location, and the new job destroys them when it is committed, before it looks for the output to replace. A job that loses its location keeps its files and checkpoints unless that was emptied. Its command passes over refused jobs, writes another claim under the old id, and resumes. It then reads the refused job's log once more: if that job has saved a round after all, the command is refused.

**Review.** A job that had begun to publish under an inventory, as on MinIO and versitygw, still lost the files that had yet to appear. The sweep now spares those too, and leaves their inventory for the new job to read again when it is committed. A command that was resumed between its claim and its log spared nothing, and now does.

**Second fix.** A job that was running was stopped all the same, and had to be resumed. Now a coordinator or standby that finds a later claim looks once a second whether that job is refused.
The rounds go on meanwhile, and nothing is published. After a refusal it writes another claim, just as the job's command would, and carries on with the same workers.
It gives up at once if the later job has saved a round, or the location was emptied.

**Third fix.** It also gave up after 30 s, and a program may refuse at the end of its first round. The limit seemed needed, since the later job may be frozen, or be waiting for this one's places in a quota. But that is a reason only to dismiss the workers.
The coordinator now does so, and waits on for `--round-timeout`, unless the later job saves a round or fails. After a refusal its successor starts new workers. With a refusal after 45 s, a real job failed before and finishes now: see also `TestAJobWithoutWorkersWaitsUntilALaterOneIsRefusedOrFails`.
If the later job is killed before its first save, the earlier command now takes that long to fail. The `InProcess` platform started no successor at first, and now does for this one cause: `TestAJobInProcessGoesOnIfAnOverwriteIsRefusedAfterItsWorkersHaveGone`.

The refusal cannot come before the claim. It comes from workers that have ranks, ranks need a log, and a takeover, a standby and a second command all find the log by the claim.

**Test.** `TestAJobKeepsItsSavedRoundsThroughARefusedOverwrite`, `TestAJobThatIsPublishingUnderAnInventoryKeepsItsFilesThroughARefusedOverwrite`, `TestAnOverwriteThatIsResumedBeforeItsLogStillSparesTheEarlierJob`, `TestNoMixtureOfOverwritesRefusalsAndTakeoversSpoilsTheLastJob` and `TestARefusedJobThatGoesOnCannotSpoilTheOneThatItGaveWayTo` in `internal/location`, and `TestAJobThatIsRefusedAfterItsClaimLeavesTheEarlierOneAsItWas` at the root. For the second fix,
`TestARunningJobOutlastsARefusedOverwriteAtAnyStep`, `TestAJobWaitsOnlyForOneThatMayYetBeRefused` and `TestNorDoJobsThatTakeTheirLocationBack` in `internal/location`,
`TestAStandbyAndATakeoverOutlastARefusedOverwrite` in `internal/coordinator`, and `TestARunningJobGoesOnIfAnOverwriteIsRefused` at the root.

**Cost.** A displaced job's staged files take room until the new job is committed. A job that follows another lists the uploads twice more. A claim has one more field. A job that is overwritten keeps its workers until the new one has saved a round, for up to 30 s longer than before.
