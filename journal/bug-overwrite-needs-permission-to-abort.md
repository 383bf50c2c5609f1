# On versitygw, `--overwrite` failed with credentials that may not abort uploads

**How it showed.** An independent review denied `AbortMultipartUpload` alone. A first job succeeded. A second, with `--overwrite`, exited with 1, and the old output stayed whole. At b816a44 it had run.

**Cause.** A job on versitygw [stages an inventory](bug-slow-completion-in-an-emptied-location.md), and aborts that when it has published. Here it stayed, so the next job tried to abort the uploads that it named, which had long been published.

**Fix.** A job that may not abort its inventory publishes the inventory's seal, and deletes that. No job reads an inventory that has no seal.

**Test.** `TestJobsThatMayNotAbortUploadsCanFollowOneThatHasFinished` in `internal/location`.

**Cost.** With such credentials each job leaves six small uploads until the store expires them, and later jobs there make a few requests for each inventory. To follow a job that was stopped with files staged, or while it published, a job still needs that permission.
