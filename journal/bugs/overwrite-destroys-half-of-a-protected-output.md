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
| Undo the swap once a real removal is denied | Reasoned only. Other files have gone by then, and the same policy may protect the new ones |

**Single files.** A policy that names a file, or a job's id, passed the decoys. We had ruled out a delete of the real file with a condition that cannot hold, since MinIO would carry it out. We then tried each form, with a policy that denies one file:

| A delete | versitygw 1.8.0 | MinIO (January 2025) |
|---|---|---|
| With a wrong `If-Match` | 412, or 403 for that file | Removes the file |
| In a batch, with a wrong ETag | Removes the file | Removes the file |
| In a batch, with a version that no object has | Harmless, but judged by another permission for a user | Harmless, and denied for that file |

So each server has one that asks the policy and removes nothing. The job makes a spare object and tries the first form on that. It goes on to the real files only if the answer is 412, the spare is still there, and the decoys are not denied.
The last form has no such answer, so it is also kept to servers that we have run. With a user who may not delete one file, `--overwrite` left neither output on both servers. It now leaves the earlier one whole, and the same command finishes once the policy allows it.
A first version used the object of the test for create-once as its spare. Another process could have made that again between the delete and the look, and the trial would then have removed real files. Amazon documents the first form, and we have not run it there.

This costs an overwrite on S3 a request for each earlier file, all at once, after four in turn and before one more. On MinIO it is one for each 100, after six.

**MinIO behind a proxy** that replaces `Server`, as it is usually run, got no trial, and lost two of three earlier files. It is now known by the ids of the job's uploads, which are checked just before. The earlier output then stayed whole.

**Locks.** We had listed them as open, and then ran a legal hold and a retention on one file. On MinIO and SeaweedFS 4.18 the overwrite succeeds, since a delete only adds a marker. On versitygw the trial is denied, and the earlier output stays whole.
That run also showed [a bug in buckets with versions](overwrite-in-a-versioned-bucket-leaves-no-success.md).

**What is left.** A policy that changes during the swap, and a server that takes neither trial. We know of none: SeaweedFS 4.18 also showed its policy on one file. No request asks whether a delete would be carried out, and a delete cannot be undone.
The new files are all there by then, and the same command finishes the swap once it may. `TestGapARemovalThatNoTrialShowsToBeDeniedLeavesAnOverwriteHalfDone` shows it.

**Cost.** In a directory, three operations for each folder, and three looks for each file.

**Tests.** `TestAProtectedFolderFailsAnOverwriteBeforeAnythingHasGone` and `TestABucketThatProtectsASingleFileKeepsTheEarlierOutput` in `internal/location`, `TestATrialFindsAProtectedFileAndRemovesNone` and `TestMinIOIsKnownForTrialsByAnUploadThatWasChecked` in `store`, and `TestATrialOfARemovalRemovesNothing` in `test/conformance`.
