# A worker whose path dropped large packets stalled the job until the end of its life.

**How it showed.** In an independent review, one worker's packets of over 1,514 bytes were dropped without a word. Handshakes passed and data did not, and a join of a few seconds stood still in its sampling round.

**Cause.** The coordinator heard only of missing routes. Each link was given up and made again, so no route was missing for long. The rule for stragglers applies only in rounds that ask for it.

**Fix.** Links are judged by the bytes that they deliver, in every round of every program. A worker reports the links on which no byte has been acknowledged for a second, and how many bytes of data have arrived. If links stay stuck while the whole job moves next to nothing, the detector replaces the worker that they have in common. If nothing is delivered and replacements do not help, the job fails and names the likely causes. [The protocol](../../docs/protocol.md#who-has-failed) has the rule.

**Test.** `starvation_test.go` in `internal/coordinator/detector` has the rule, with the jobs that must keep their workers. `TestALinkIsStuckOnlyWhileItOwesBytesAndDeliversNone` in `heal` and `TestDataCountsAsArrivedBeforeItsFrameIsWhole` in `mesh` have its inputs. `TestALossyWorkerOfAnyProgramIsReplaced` in `test/faults` runs all of it.

**Cost.** Heartbeats have three more fields. A worker that is connected to a relay asks the kernel about that connection four times a second. The review's job took about 20 s with the fault.
