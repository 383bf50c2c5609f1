# An overwrite that stopped among its deletions could never be finished if the earlier output had no log

**How it showed.** An independent review had the store refuse one deletion. The old `_SUCCESS` was gone, the new files were unpublished, and the same command was refused from then on.

**Cause.** `_SUCCESS` was the only proof that the old files were a job's, and it was removed first.

**Fix.** It is copied to `_lockstep/JOB/manifest.json` first. The copy counts as `_SUCCESS` did, and is tidied away with the rest of that job's working files.

**Test.** `TestAnOverwriteThatStoppedAmongTheDeletionsNeedsNoEarlierLog` in `internal/location`.

**Cost.** One more write when an output is replaced.
