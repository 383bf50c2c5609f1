# An exchanged object that MinIO cannot return was taken for an outage

Damage on MinIO's disk to an object of an all-to-all through the store was waited out, and the object was not made again.

**Found by.** A review of the code. It was shown with a scripted store, and not on MinIO itself.

**Cause.** MinIO breaks off a reply that reaches damage. Readers of [checkpoints](checkpoint-that-minio-cannot-return.md) then ask it whether the object is damaged. The exchange read with `ReadAt`, which does not ask.

**Fix.** It reads with `store.ReadOwn`, and an unreadable object is lost like a corrupt one, so the round is done again. The review had named only the missing case for `ErrUnreadable`. That alone would have changed nothing, since `ReadAt` never returns it.

**Cost.** Two minutes pass before the damage is known. A sound read costs the same as before.

**Test.** `TestBothEndsAreToldOfEveryLoss` in `internal/exchange`.
