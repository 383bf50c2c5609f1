# The events could show saved rounds run again with no rollback to explain it

**How it showed.** An outside check reported lost rounds once. The log had a proper rollback, and the coordinator had been killed between writing that entry and giving its `rolled_back` event.

**Cause.** Only the coordinator that wrote an entry gave its event.

**Fix.** A coordinator that takes over directly after a rollback gives that event again, with the writer's epoch and entry. The submitter keeps one of the two in `--events`.

**Test.** `TestATakeoverTellsOfARollbackThatWasOnlyLogged` in `internal/coordinator`, and `TestTheRecordHasEachRollbackOnce` in `internal/platform/submit`.

**Cost.** A standby's record, or that of a command that resumes the job, may repeat a rollback that another record has. The entry's number shows that it is the same.
