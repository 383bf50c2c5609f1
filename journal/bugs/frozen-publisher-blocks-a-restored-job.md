# A publisher that wakes after a restore blocks the restored job

A coordinator that was frozen as it published made files visible in a location that had been restored meanwhile, and the job's command was then refused.

**Found by.** An independent test of the log's chain and of standbys. 08eb69c1 has it too.

**Cause.** `Publish` moves files by their names, which a restore gives back. The next command calls a visible file foreign if its log has no commit, even if a saved round names it.

**Fix.** A command that resumes an unfinished job takes the visible files with that job's id for its own. Publishing already keeps those that the log commits, and removes the others behind its fence.

Accepting only the files of saved rounds would not do, since the backup may hold files that were staged and not yet saved. The id alone would not either: a user's `part-….parquet.bak` has it too. So the suffix must be `.parquet`, or that of a file in the log.

Nothing can keep the publisher from making those files visible, since it had seen the commit. They have no `_SUCCESS`.

**Cost.** None.

**Test.** `TestAJobResumesOverFilesThatWerePublishedAfterARestore` in `internal/location`.
