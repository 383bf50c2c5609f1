# A standby took the job from a coordinator that had just taken over, and the command reported a failure while the job committed

**How it showed.** An independent review killed the coordinator of a job with 150 saved rounds on a slow store. Its successor took over 3 s to read the log, so
the standby set out too.

**Cause.** The standby read the log again, and took the job from whoever it found there. The command gives up on a job that is in the hands of a coordinator
which it did not start.

**Fix.** A standby takes over only if the log is as it was when the leader fell silent, and otherwise stands by again. A standby can still be wrong about a live
leader. So a command that has `--standbys` takes the job back, unless another command has resumed it. It does so three times at most, since a standby that
cannot reach its coordinators would never stop.

**Test.** `TestAStandbyLeavesTheJobToACoordinatorThatCameBeforeIt` and `TestAJobIsTakenBackFromAStandbyButNotWithoutEnd`.

**Cost.** A coordinator that is fenced reads its successor's entry before it ends.
