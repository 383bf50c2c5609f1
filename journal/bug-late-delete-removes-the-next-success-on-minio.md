# On MinIO and LocalStack, a delayed removal of an old `_SUCCESS` can remove a later job's

**How it showed.** Our own documents admitted it. The request must be held up until a later job has finished.

**Cause.** Those stores have no conditional delete, and every job's `_SUCCESS` has one name.

**Open.** No file is lost, and the later job's command, run again, puts `_SUCCESS` back. [A directory](bug-late-unlink-removes-the-next-success.md) no longer has this gap.

**Test.** `TestGapALateRemovalCanTakeALaterSuccessOnMinIO` in `internal/location` shows the gap.

**Cost.** None.

**Tries that failed.** We sent MinIO a delete with a wrong `If-Match`, one with a wrong size and time, and a batch delete with a wrong ETag. Each removed the object. LocalStack was not tried again. The old `_SUCCESS` cannot be replaced instead of removed, since it would stand over a mixture meanwhile. A remover could announce itself first, but a later job cannot tell a dead one from a paused one, and would have to wait for ever.
