# An overwrite destroyed half of a protected output

`--overwrite` removed `_SUCCESS` and some partitions before it met a folder that it could not write to, and left neither output.

**Found by.** An independent test of outputs and their locations.

**How it showed.** A user without root overwrote an output of which one partition had mode 555. Every repeat failed alike. Release 08eb69c1 has the bug too.

**Cause.** The job checked its new files before the swap, but not that it could remove the old ones.

**Fix.** Before any removal from a directory, the job makes a hidden file in each folder concerned and moves it out, as it will the real ones. Asking `access` would miss a folder that is a mount point. It also looks for immutable files, and for another user's in a sticky folder. If one cannot go, the job fails with nothing removed, and keeps its saved rounds.

**On S3.** A policy could allow the removal of `_SUCCESS` and deny a file's, and S3 cannot be asked beforehand. So the job first removes a decoy: a file's name with `_` before it and the id zero. That meets a policy that protects `*.parquet`, or that allows only `_SUCCESS` and `_lockstep/`. It costs a request, and in a versioned bucket a delete marker. `TestABucketThatProtectsParquetFilesKeepsTheEarlierOutput` shows it.

| Other tries | Why not |
|---|---|
| A decoy with a visible name, which meets a policy on a partition or on `part-*` too | Built twice: before `_SUCCESS` goes, and after that with `_SUCCESS` put back on a denial. The check of the promises allows no request to delete a visible name that is not of the earlier output, and failed the overwrites in `test/reuse`. We kept that rule |
| A delete of the real file, with a condition that cannot hold | Reasoned only. MinIO ignores the condition, and would remove the file |
| Undo the swap once a real removal is denied | Reasoned only. Other files have gone by then, and the same policy may protect the new ones |

**What is left.** A policy that goes by a file's folder or the beginning of its name, or a lock on one file, shows only when that file is removed. The same command finishes the swap once it may.
`TestGapABucketThatProtectsAFileByItsNameLeavesAnOverwriteHalfDone` shows it.

**Cost.** Three operations for each folder, and three looks for each file.

**Test.** `TestAProtectedFolderFailsAnOverwriteBeforeAnythingHasGone` in `internal/location`.
