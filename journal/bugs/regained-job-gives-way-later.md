# A job that had regained its location lost it for good when the next `--overwrite` was refused

**How it showed.** An independent tester found it in a random campaign on MinIO and versitygw, and then with a script. A job with `--overwrite` was refused, and went on because its command was run again at that moment.
The job before it regained the location, and the refused one saved a round too late and failed, [as it should](two-jobs-fail-after-a-refusal.md). Later a third job was refused.
The first job then failed, and its command was told that the location "was given to another job". Its saved rounds were lost, and if it was publishing, the old output had gone and there was no `_SUCCESS`.

**Cause.** Each new claim of a job was tested against the log of every job since its first claim. So the late round counted against the third claim, though the second had passed and had fenced that job for good.

**Fix.** The test leaves out the claims below one with which the job has regained the location. A job that claims again after that is tested by its new claim.
The job's first claim must still be there, so a claim and a verdict that arrive after an emptying give it nothing.

**Test.** `TestAJobThatHasRegainedItsLocationOutlastsTheNextRefusedOverwriteToo` and the random stories of `TestNoChainOfRefusedJobsUndoesThatAJobHasRegainedItsLocation`, in `internal/location`.
The earlier stories reached this state, but asked only that no file be taken from under `_SUCCESS`. `TestAJobThatHasRegainedItsLocationGivesWayToALaterOneThatGoesOn` shows that later jobs are still tested.
`TestAJobThatCannotRegainItsLocationIsReplacedByItsCommandWithOverwrite` had taken this very story for a job that cannot regain its location. It now has two in which that is so, and still fails if a command does not test its claim before writing it.

**A relative,** found by reading. If the first job died between its second claim and the verdict, and a third job was then refused, the job that had gone on tested only the highest claim, and failed too.
It now also tests the claim that stands below those of refused jobs (`TestARefusedJobThatGoesOnTestsADeadJobsClaimBelowAnotherRefusal`).

**Cost.** One more request for each earlier claim of the job but its first, when it claims a third time. Fewer logs are read.
