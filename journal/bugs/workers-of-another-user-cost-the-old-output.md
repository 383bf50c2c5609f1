# Workers of another user cost the old output

In a directory, `--overwrite` removed the earlier output and only then found that it could not publish the files of workers that ran as another user.

**Found by.** An independent test of the checks before publishing, with a lab host that root had started. Release 08eb69c1 has the bug too.

**Cause.** The checks read the staged files and tried the partitions. Publishing also links each file, which `fs.protected_hardlinks` can forbid, and writes in the folder that the workers made.

**Fix.** Before anything is removed, the job tries both: it links each file under a hidden name, and moves a file out of each folder. If that fails, the earlier output stays whole, and the error says to run workers as the same user.

**Cost.** One more link and removal for each file, in a directory only. It was not measured. Such a job still fails, and only after its work.

**Test.** `TestAnotherUsersStagedFilesFailAnOverwriteBeforeAnythingHasGone` shows the folder. A link that alone is forbidden has no test.
