# A file that the store fails to return stops the job until it is removed

**How it showed.** An independent review flipped a bit of a staged part on MinIO's disk. MinIO completed the upload, and then broke off every reply that reached the damage. The job took that for a store that it could not reach, and went on changing coordinators without naming the file.

**Cause.** Reading back knew only two outcomes: bytes that differ, and a store that fails.

**Open.** It is narrower. After a minute of failures the store is given a new object to write and return. If it does, and answers 500 to the file for another minute, the file is damaged and is made again. If the replies break off or say 503 instead, as MinIO's do, the job fails, names the file, and says to remove it and resume. It cannot do that by itself: a faulty link or gateway breaks off large replies and passes small ones in just the same way, and saved rounds must [not be withdrawn for that](bug-cut-replies-withdraw-saved-rounds.md).

**Test.** `TestAFileThatTheStoreAloneFailsToReturnIsDamaged` in `store`. `TestAFileWhoseRepliesAloneBreakOffIsNamedAndCostsNoRound` there holds the message, and `TestGapAFileThatMinIOFindsDamagedIsNotMadeAgain` shows the gap. On MinIO itself the job failed after 122 s, and succeeded once the file had been removed.

**Cost.** Two minutes before either outcome.
