# A paused command with `--overwrite` could remove the files of a restored output

**How it showed.** An independent tester stopped job B as it published over A's output. B's command was run again and finished, and A's output was copied back. The first command then woke, and removed A's files from under their `_SUCCESS`.

**Cause.** It removed by name what it had listed before. On S3, all the publishing of its own files lay between its last look at the log and that removal.

**Fix.** It looks again just before, and so learns that another coordinator has taken the job over.

**Test.** `TestACommandThatWasPausedAsItPublishedLeavesARestoredOutputAlone`.

**Cost.** Three or so reads for a job that replaces an output on S3.

**Open.** A command that is paused during or after that look, on S3 or in a directory, still removes them: `TestGapARemovalThatWasPausedTakesARestoredOutput`. A restored object has its old name and ETag, so on S3 no conditional removal tells it from the one that was listed.
In a directory it is another inode, but no call removes a name only if it has a given one. To move each file aside and look at it there would narrow that, and was not built.

**Since.** Every removal now passes [a fence](../fenced-removals.md) that is opened before the look, and that the command which finishes the job closes. `TestAnOverwriteThatIsPausedAtAnyStepRemovesNothingOfARestoredOutput` replaces both tests.
