# A refused job that went on, and the job that it had given way to, could both fail after the old output had been removed

**How it showed.** An independent review read the code, and the simulation of a location showed it. A job with `--overwrite` was refused, and went on because its command was run again at that moment.
The job before it had seen the refusal, and was about to write another claim. The refused job committed, and removed the old output. The claim arrived. Both jobs failed, and there was no `_SUCCESS`.

**Cause.** Each found that the other had claimed since its own first claim, and had saved a round. So each [had to assume](../../docs/location.md#the-rules) that the other was about to remove its files.
The logs do not show whether a round was saved before or after the other job looked.

**Fix.** The first outcome of that test is kept for each such claim, with create-once, and nothing is done under the claim before that. A claim that has given way is passed over, so the other job claims again, or is resumed by its command.
A running job that meets a claim without an outcome tests it itself, since its writer may have died. A claim that has passed stays good, whatever the refused job saves later.

**Test.** `TestOfARefusedJobThatGoesOnAndTheOneBeforeItOneSucceeds`, `TestAJobThatHasRegainedItsLocationIsResumedThoughTheRefusedOneSavesARoundLater` and `TestLookingAtAClaimGivesItNoVerdict` in `internal/location`.

**Review.** An independent review showed two faults of this fix in the simulation. If a claim gave way and the job's own earlier claim then stood again, its command wrote claim after claim and failed, with `--overwrite` too.
A command now makes the test before it writes a claim as well, and is refused or replaces the job (`TestAJobThatCannotRegainItsLocationIsReplacedByItsCommandWithOverwrite`).
And a paused job of an earlier release, whose claim another job had tested and passed over, could publish `_SUCCESS` after that job had removed its files.
A job that another has given way to now destroys every staged `_SUCCESS` first, as after a takeover (`TestAnEarlierReleaseCannotPublishUnderAClaimThatIsPassedOver`).

A second review showed two more in the simulation. An earlier release had finished a job under its second claim, and the refused job had saved a round late. This release then wrote that the claim had given way:
`status` named the other job, and that job's command replaced the output without `--overwrite`. A claim is no longer passed over while `_SUCCESS` is its job's (`TestWhatAnEarlierReleaseHasFinishedUnderASecondClaimStands`).
And at first every job that had claimed again destroyed every staged `_SUCCESS`, so one that may not abort uploads failed on its own (`TestAJobThatMayNotAbortUploadsOutlastsARefusedOverwrite`).

**Cost.** One small object, `_lockstep/verdict-JOB-N`, and a few requests, only where a job has claimed its location a second time. If both jobs die between such a claim and its outcome, a command needs `--overwrite`, as before.
