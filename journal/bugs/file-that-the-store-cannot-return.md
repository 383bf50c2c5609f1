# A file that the store failed to return stopped the job until it was removed

**How it showed.** An independent review flipped a bit of a staged part on MinIO's disk. MinIO completed the upload, and then broke off every reply that reached the damage. The job took that for a store that it could not reach, and went on changing coordinators without naming the file.

**Cause.** Reading back knew only two outcomes: bytes that differ, and a store that fails.

**Fix.** After a minute of failures the store is given a new object to write and return. If it does, and answers 500 to the file for another minute, the file is damaged and is made again. Replies that break off prove nothing: a faulty link breaks off large replies and passes small ones in just the same way, and saved rounds must [not be withdrawn for that](cut-replies-withdraw-saved-rounds.md). So the store is then asked to copy the range into an upload. No data crosses the link for that, and MinIO answers in full that the object is unreadable (`SlowDownRead`). If it still does after a minute, the file is damaged. After any other answer the job fails, names the file, and says to remove it and resume.

**Review.** A store that failed altogether just after it had returned the new object had the file blamed, and a saved round withdrawn. MinIO then gives `SlowDownRead` to any request, also to the one that only begins the upload. Now only the answer to the copy counts, and the store must return a new object once more at the end. And a `_SUCCESS` that the store could not return was found damaged but never replaced, since the job first tried to read it. It now removes that unread, as the store has just said whose it is. On MinIO itself, a job whose `_SUCCESS` had a flipped bit ended after 183 s. If the coordinator dies in those minutes, [its successor replaces that](record-that-minio-cannot-return.md).

A second review found that this last request waited an outage out, so one of 500s that lasted between one and two minutes still had the file blamed. The file must now get a 500 once more after it. The copy is [asked for seven times](checkpoint-that-minio-cannot-return.md), and counts only if the file's headers can be read.

**Test.** `TestASuccessThatTheStoreCannotReadIsPublishedAgain` in `internal/location`. `TestAFileIsNotBlamedForAnOutageThatBeginsWhileItIsRead`, `TestAFileThatTheStoreAloneFailsToReturnIsDamaged`, `TestAFileWhoseRepliesBreakOffIsDamagedOnlyIfTheStoreCannotCopyItEither` and `TestAFileWhoseRepliesAloneBreakOffIsNamedAndCostsNoRound` in `store`. On MinIO itself, a join with a damaged part went back to that round, and ended with an exact output 189 s after the damage.

**Cost.** Two minutes before the file is made again, and three on MinIO. A server that answers 500 to one file for that long, and serves new objects meanwhile, also has it made again if its disk was only down: nothing tells the two apart.

**Tries that failed.** A smaller read is no use, since MinIO sends the status of a ranged read before it looks at the data. It refuses to copy into an upload that asks for checksums, as all our others do.

**An outage of one file.** We looked again, on paper, for a way to spare the rounds. The server's answers are the same in both cases until the outage ends, so only a longer wait could tell them apart. Waiting out `--round-timeout` would fail every job whose file is really damaged, where doing the rounds again costs only time. So it stays. `TestGapMinutesOfStatus500ForOneFileAreTakenForDamage` in `store` shows it.
