# The footer of a file without an ETag killed workers

Each read of a file without an ETag fetched its whole footer again, outside the memory budget.

**How it showed.** An independent test of the fixes summed five columns of a file with a footer of 14 MB. Workers of 128 MiB were killed, and larger ones read 20.8 GB of a file of 430 MB. Release 08eb69c1 was exact.

**Cause.** [The fix that pins such a file by its footer](rewrite-with-the-old-time-and-no-etag.md) took footers to be short.

**Fix.** A read checks the last 64 KiB of the footer. The job is still known by the hash of all of it.

**What was weighed.** Hashing the whole footer in pieces would have bounded the memory, but not the 20.8 GB.

**Open.** A file that is replaced while a job runs is not noticed if its size, time and those 64 KiB stay the same. `TestGapAFileWithoutAnETagCanChangeEarlyInALongFooterDuringAJob` shows it.

**Cost.** That gap, which the first fix did not have.

**Test.** `TestAReadOfAFileWithoutAnETagFetchesLittleOfALongFooter`.
