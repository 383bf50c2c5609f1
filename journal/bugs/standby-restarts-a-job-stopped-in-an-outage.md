# A standby finished a job that Ctrl-C had stopped, if both the coordinator and the store were away

**How it showed.** A review of [the fix for stopped jobs](standby-restarts-a-stopped-job.md) froze the coordinator, had the store refuse writes for 20 s, and
interrupted the command. The standby took the job over once the store was back, and committed it. With an outage of 6 s the job stayed stopped.

**Cause.** Only the coordinator in charge, or an entry in the log, could tell a standby that its job had ended. The command gives up on both after 13 s.

**Fix.** The coordinator that the command starts to stop the job tells whoever calls it, from its first moment and without the store (`internal/coordinator/stop.go`).
A standby calls the job's addresses all along: while it waits, while it tries for the log's next entry, and once it leads. When it hears of the stop, it ends.

**Test.** `TestAStandbyHearsOfAStopThatCannotBeLogged` and `TestAStandbyThatHasSetOutHearsOfAStopThatCannotBeLogged`.

**Cost.** A standby dials each of the submitter's four addresses up to twice a second. If the stop cannot be logged, Ctrl-C takes at least 4 s more.
A standby that can reach neither the store nor the submitter in those seconds cannot tell a stop from a lost machine, and finishes the job as it is meant to.

**Narrowed since.** A standby that is cut off learns of the stop later, from the stored report. But a coordinator gave the store only 1 s for that, so a short hiccup was enough. With standbys it now gives 5 s,
which also makes the command start the coordinator that tries for 10 s more. The test is `TestASlowStoreStillGetsTheStopOfAJobWithStandbys`.

**Open.** If the submitter reaches neither the store nor the standby for all that time, nothing leaves its machine, and the standby sees just what a lost machine would show. Only a process that outlives the command could tell it later. `test/known/testdata/slow/cut-off-standby-finishes-a-stopped-job.py` shows it.
