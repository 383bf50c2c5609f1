# A command with `--overwrite` that was refused for its links cost an unfinished job all its saved rounds

**How it showed.** Our own documents admitted it, and a test showed it: after the refusal, the unfinished job's command began again from nothing.

**Cause.** Links can be tried only after the claim. The sweep after the claim destroyed the earlier job's staged files, that job removed its own checkpoints if it was running, and no job could get a location back.

**Fix.** The sweep spares the files of jobs whose logs are in the location, and the new job destroys them when it is committed, before it looks for the output to replace. A job that loses its location keeps its files and checkpoints unless that was emptied. Its command passes over refused jobs, writes another claim under the old id, and resumes. It then reads the refused job's log once more: if that job has saved a round after all, the command is refused.

**Open.** A job that was running is stopped all the same, and has to be resumed. One that had begun to publish under an inventory, as on MinIO and versitygw, makes its unpublished files again: `TestGapARefusedOverwriteCostsAJobThatIsPublishingOnMinIOItsFiles`.

**Test.** `TestAJobKeepsItsSavedRoundsThroughARefusedOverwrite` and `TestARefusedJobThatGoesOnCannotSpoilTheOneThatItGaveWayTo` in `internal/location`, and `TestAJobThatIsRefusedAfterItsClaimLeavesTheEarlierOneAsItWas` at the root.

**Cost.** A displaced job's staged files take room until the new job is committed. A job that follows another lists the uploads once more. A claim has one more field.
