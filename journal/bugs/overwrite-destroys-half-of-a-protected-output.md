# An overwrite destroyed half of a protected output

`--overwrite` removed `_SUCCESS` and some partitions before it met a folder that it could not write to, and left neither output.

**Found by.** An independent test of outputs and their locations.

**How it showed.** A user without root overwrote an output of which one partition had mode 555. Every repeat failed alike. Release 08eb69c1 has the bug too.

**Cause.** The job checked its new files before the swap, but not that it could remove the old ones.

**Fix.** Before any removal from a directory, the job makes a hidden file in each folder concerned and moves it out, as it will the real ones. Asking `access` would miss a folder that is a mount point. It also looks for immutable files, and for another user's in a sticky folder. If one cannot go, the job fails with nothing removed, and keeps its saved rounds.

**On S3.** A policy could allow the removal of `_SUCCESS` and deny a file's, and S3 cannot be asked beforehand. So the job first removes a decoy for each folder and suffix: a file's key with the id zero, which no job has. That meets a policy on a partition, on `part-*` or on `*.parquet`. It costs a request for each 100 partitions, all at once, and in a versioned bucket a delete marker for each decoy. `TestABucketThatProtectsAFolderOrAKindOfFileKeepsTheEarlierOutput` shows it.

| Other tries | Why not |
|---|---|
| One decoy with a hidden name, as in 0.1.0 | It missed a policy on a partition or on `part-*`, and [needed a second try](decoy-fails-an-overwrite-that-may-delete-its-files.md) under a policy that lists what may go. The visible decoy had been built twice and given up, only because the check of the promises allowed no delete of a visible name outside the earlier output. That was the wrong way round: the check now allows exactly these keys, and only after the commit |
| A decoy for each file | Reasoned only. It would double the deletes, to meet only a policy that names some ranks' files |
| A delete of the real file, with a condition that cannot hold | Reasoned only. MinIO ignores the condition, and would remove the file |
| Undo the swap once a real removal is denied | Reasoned only. Other files have gone by then, and the same policy may protect the new ones |

**What is left.** A policy or a lock on single files shows only when that file is removed. The same command finishes the swap once it may.
`TestGapABucketThatProtectsASingleFileLeavesAnOverwriteHalfDone` shows it.

**Cost.** Three operations for each folder, and three looks for each file.

**Test.** `TestAProtectedFolderFailsAnOverwriteBeforeAnythingHasGone` in `internal/location`.
