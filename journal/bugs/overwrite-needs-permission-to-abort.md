# On versitygw, `--overwrite` failed with credentials that may not abort uploads

**How it showed.** An independent review denied `AbortMultipartUpload` alone. A first job succeeded. A second, with `--overwrite`, exited with 1, and the old output stayed whole. At b816a44 it had run.

**Cause.** A job on versitygw [stages an inventory](slow-completion-in-an-emptied-location.md), and aborts that when it has published. Here it stayed, so the next job tried to abort the uploads that it named, which had long been published.

**Fix.** A job that may not abort its inventory publishes the inventory's seal, and deletes that. No job reads an inventory that has no seal.

**Test.** `TestJobsThatMayNotAbortUploadsCanFollowOneThatHasFinished` in `internal/location`.

**Cost.** With such credentials each job leaves six small uploads until the store expires them, and later jobs there make a few requests for each inventory. To follow a job that was stopped with files staged, or while it published, a job still needs that permission.

**Review.** The seal is published only where the marker would have been aborted, so only when nothing that the list names could still appear.
On MinIO and versitygw, with aborts denied, the coordinator was killed at a file's completion, at `_SUCCESS`, and before and after the seal's completion and deletion.
A takeover that found `_SUCCESS` still staged failed for the permission, as a takeover while publishing does at b816a44. No `_SUCCESS` stood over wrong files, and a job that had the permission then replaced the output each time.
A coordinator that dies between publishing the seal and deleting it leaves an object of five bytes, `_lockstep/publishing-*-sealed`. No job reads it, and the same command or the next job now removes it: `TestTheSealOfACoordinatorThatMayNotAbortAndDiesIsRemoved`.
