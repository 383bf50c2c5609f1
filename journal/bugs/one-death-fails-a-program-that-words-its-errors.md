# One death failed a program that put its errors in its own words

If a Go step returned a file's error with `%v`, one death in a round that is redone failed its job.

**Found by** an independent test of the second fixes. It was a regression.

**Cause.** [The first fix](redo-removes-the-files-of-healthy-workers.md) knew a lost upload by the error's chain, which a step need not keep.

**Fix.** The round itself remembers that an upload was lost, and reports that in place of whatever error its step or a handler then returns. If that error had another cause, the next attempt shows it.

**Cost.** None.

**Test.** `TestAStepCannotHideThatItsUploadWasLost` in `internal/worker`.
