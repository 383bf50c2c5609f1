# No test failed if a directory was synced too early, or one of its syncs was left out

**How it showed.** An independent review found the syncs in order with a trace, and no test that kept them so.

**Cause.** The one test made every `fsync` fail. That shows that a write waits for some sync, and not for which.

**Fix.** A second test stops each `fsync` with a seccomp listener, and notes what it makes durable. After each call of the store it works out what a power cut would leave.
At each `fsync` it also checks that no file has its name before its bytes are durable, and that a staged file stays until its new name is.

**Test.** `TestWhatADirectoryHasAcknowledgedSurvivesAPowerCut` in `store`. It failed for each of nine syncs that were left out or moved on purpose, of which the older test caught one.

**Cost.** The test needs Linux 5.7.
