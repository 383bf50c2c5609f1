# An overwrite destroyed half of a protected output

`--overwrite` removed `_SUCCESS` and some partitions before it met a folder that it could not write to, and left neither output.

**Found by.** An independent test of outputs and their locations.

**How it showed.** A user without root overwrote an output of which one partition had mode 555. Every repeat failed alike. Release 08eb69c1 has the bug too.

**Cause.** The job checked its new files before the swap, but not that it could remove the old ones.

**Fix.** Before any removal from a directory, the job makes a hidden file in each folder concerned and moves it out, as it will the real ones. Asking `access` would miss a folder that is a mount point. It also looks for immutable files, and for another user's in a sticky folder. If one cannot go, the job fails with nothing removed, and keeps its saved rounds.

**What is left.** S3 cannot be asked whether it would allow a removal. If it allows that of `_SUCCESS` and denies a file's, the same command finishes the swap once it may.
`TestGapABucketThatDeniesAFilesRemovalLeavesAnOverwriteHalfDone` shows it.

**Cost.** Three operations for each folder, and three looks for each file.

**Test.** `TestAProtectedFolderFailsAnOverwriteBeforeAnythingHasGone` in `internal/location`.
