# A checkpoint that was damaged on MinIO's disk failed the job, where other stores cost it a round

**How it showed.** An independent review flipped a bit of a checkpoint on MinIO's disk, and killed its worker. Three replacements each tried to read it for a minute, and the job failed with "the store stopped answering".

**Cause.** MinIO checks its disks, and breaks off its reply at the damage. A worker [must not take that for a loss](cut-replies-withdraw-saved-rounds.md), and had no other way to learn of one.

**Fix.** After a read has failed for a minute, the worker asks the store to copy that range, [as a coordinator does for a file](file-that-the-store-cannot-return.md). It asks seven times in a minute. If each time MinIO returns the checkpoint's headers, begins an upload, says that the checkpoint is unreadable, and aborts the upload, the job goes back a round.

**Review.** At first the store was asked once, and each request was repeated for a minute. Two outages then cost a healthy checkpoint its round. One began with the copy and lasted one to two minutes, so that the copy failed and the abort did not. In the other only the checkpoint's disks were down, and the upload was on others. MinIO returns the headers of an object whose data is damaged, and needs the object's disks for that. The review showed both outages on a scripted store.

**Test.** `TestAnObjectOfOnesOwnIsUnreadableOnlyIfAStoreThatWorksSaysSo` and `TestAnObjectOfOnesOwnIsNotBlamedForAnOutageOfAnyLength` in `store`, and `TestACheckpointThatTheStoreCannotReadIsLost` in `internal/worker`. On MinIO itself, with checkpoints of 2 kB and of 6 MB, the job went back one round, and ended about 122 s after the kill.

**Cost.** A worker must live for two minutes to find the damage. One whose read has failed in an outage says so up to 5 s later, and up to a minute later if the store begins the upload and gives no answer to the copy.
