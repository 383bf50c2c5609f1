# A standby waits on a coordinator that its paused command blocks

If only the submitting command was paused, its coordinator soon stood still, and the standby never took over.

**Who found it.** An independent tester of the core, on real processes.

**How it showed.** The job saved nothing for as long as the pause lasted.

**Cause.** The coordinator's loop blocks once the pipe for its events is full. Other goroutines still completed the standby's handshakes.

**Fix.** A handshake begins only after the loop has taken a turn, so it shows that the loop runs, whatever else may block it.

**What is left.** Without a standby, such a job still waits for its command. No spool for the events was tried.

**Cost.** One turn of the loop for each connection.

**Tests.** `TestOnlyTheRunningLoopOfItsOwnJobIsASignOfLifeToAStandby`.
