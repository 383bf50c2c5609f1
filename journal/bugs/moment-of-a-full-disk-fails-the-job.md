# A moment of a full disk failed the job

A job failed at once if its output directory had no room for two seconds, where the documents give a full store a minute.

**Found by.** An independent test of the promises, which filled a `tmpfs` in mid-job. Release 08eb69c1 has it too.

**Cause.** Only requests to S3 were tried again. In a directory each rank's step failed, or the log's next entry.

**Fix.** A job's write to a directory is repeated for 10 s while the disk or the quota is full, and the progress line says so. Each try writes its bytes anew before it syncs them.

**A try that failed.** At first each write got the whole minute. A job on a disk that stayed full had then not ended after 70 s, though it is promised to in about a minute. Its writers give up in turn, and the log's entry waits too.

**I/O errors.** At first `EIO` was not tried again, since a second `fsync` can succeed although the first has lost data. A moment of it on most ranks failed the job.
But each try writes its bytes anew, so it now gets the same 10 s, also in reads and listings. A directory's second sync is trusted, as it is after a resume. Removals are not repeated.
A mount that is stale or has become read-only [costs only the worker](one-host-without-its-mount-ends-a-join.md).

**Cost.** A disk that stays full ends the job some tens of seconds later. Each read of a bad sector takes 10 s to fail.

**Test.** `TestAJobWaitsForRoomInADirectory` and `TestAJobWaitsOutADirectorysIOError` in `store`.
