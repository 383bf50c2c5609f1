# A standby takes another job for its leader

A standby did not take over while another job's coordinator had its dead leader's port.

**Who found it.** An independent tester of the core, on real processes.

**How it showed.** With one secret and one `--first-port`, the first job stood still for as long as the next one ran.

**Cause.** Any handshake with a coordinator's certificate was a sign of life.

**Fix.** A coordinator's certificate names its job, and the standby compares it.

**Cost.** None.

**Tests.** `TestOnlyTheRunningLoopOfItsOwnJobIsASignOfLifeToAStandby`.
