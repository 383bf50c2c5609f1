# One I/O error before publishing fails a job

One `EIO` in a directory's check before publishing fails the job, and the same command then finishes it.

**Found by** an independent test of the second fixes.

**Cause.** `CheckPublishable` is not repeated, as reads and writes are.

**Open.** Nothing has been tried. It remembers the folders that it has begun, so a second try must begin with none.

**Test.** [Its script](../../test/known/testdata/slow/one-io-error-before-publishing-fails-the-job.py) is expected to fail.
