# One I/O error before publishing failed a job

One `EIO` in a directory's check before publishing failed the job, and the same command then finished it.

**Found by** an independent test of the second fixes.

**Cause.** `CheckPublishable` was not repeated, as reads and writes are. Nor were `CheckRemovable` and `LinkedPartitions`.

**Fix.** All three get the same 10 s. Each try begins anew, so the folder that has failed is not taken for checked. Removals are still not repeated.

**Cost.** A disk that stays broken ends the job 10 s later.

**Test.** `TestTheChecksBeforePublishingOutlastAnIOError` in `store`, in place of a script that needed `strace`.
