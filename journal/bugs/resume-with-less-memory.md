# A join that was resumed with less memory ran the round that was planned for more

**How it showed.** An independent tester interrupted a join of 8 GiB workers, and ran it again with `--memory 128MiB`. A shuffle lost over 20 workers for their memory and failed, and a lookup lost two or three. A new job of that size lost none. No wrong row was written.

**Cause.** A plan fixes the sizes of a worker's buffers, and a coordinator opened the logged plan as it was. It did so too if the function had been made smaller, and after a rollback to a round of the earlier run.

**Fix.** A plan can name the memory that it was made for, in `Plan.Memory`, and the join's plans do. The one place that opens a round has it planned again first if the workers have less. The saved rounds stay. The join does not take that for a round that was too long, and it uses up none of a round's four tries. The `Replan` of a program that does not set the field gets no new call.

**Tests.** `TestAJoinThatIsResumedWithLessMemoryRunsNoRoundThatWasPlannedForMore` in `internal/engine/join_test.go`, `TestARoundThatWasPlannedForMoreMemoryIsNeverOpened` and `TestARollbackToARoundThatWasPlannedForMoreMemoryPlansItAgain` in `internal/coordinator`, and `TestARoundThatIsPlannedAgainForLessMemoryIsNotTakenForTooLong` in the planner.

**Cost.** A field in `Plan` and in the log, and one redo in the report of such a resume. A plan that an older build logged is run as it is. What the first plan decided from the footers, such as which of them are large, is not decided again.

**Rejected.** Calling `Replan` whenever a run has less memory than the one before. A program would take that for a round that was too long.
