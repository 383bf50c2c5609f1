# An unfinished job that was copied from a directory to S3 failed at publishing on every run

**How it showed.** An independent tester stopped a join into a directory after round 3, copied the directory to S3, and ran the same command there.
The job ran its other rounds, and ended with status 1: `"part-..." is not an upload to S3`. So did every later run, also with `--overwrite`.

**Cause.** The log names each staged file in its own store's terms. A bucket gave a plain error for a directory's handle, and only an upload that is gone or damaged
makes a job go back. The other way round, the handle of an upload of several parts was too long for a file's name, which was a plain error too.

**Fix.** In either store, an upload of the other kind is gone: `Publish` and `CheckStaged` say so, and `Discard` passes over it. The job goes back and makes the files again.
Such a job has files of two stores, so it now leaves an inventory if any of its uploads may hide, and not only if the first may.

**Test.** `TestADirectorysUploadIsGoneInABucket` and `TestABucketsUploadIsGoneInADirectory` in `store`,
and `TestFilesThatMayHideNeedAnInventoryThoughTheFirstWasStagedInAnotherStore` in `internal/location`.

**Cost.** None to other jobs. The copied job runs its rounds again from the first that staged a file.

**Leftovers.** On S3, the copies of the directory's staged files stayed under `_lockstep/staged/`. A job that has succeeded now removes them: `TestABucketLosesTheCopyOfADirectorysStagedFile` in `internal/location`.
