# Settings in a file were dropped

A filter in an `--env-file` was dropped without a word, and the unfiltered join committed, if its variable was exported but empty, or its file was named by another.

**Found by** an independent test of the operator's tools.

**Cause.** An empty variable counted as unset for its flag, but as set against the file. `LOCKSTEP_ENV_FILE` in a file passed the check of spelling, and nothing read it. Also, a space after `=` became a part of the value, so an output went below a folder named by a space.

**Fix.** The first two are refused, and spaces around a value are dropped. Letting the file win over an empty variable was not chosen: somebody may export an empty `LOCKSTEP_OVERWRITE` to switch the file's off, and would lose an output.

**Test.** `TestASettingThatWouldBeDroppedIsRefused` and `TestAValueLosesOnlyThePairOfQuotesAroundIt` in `cmd/lockstep`.
