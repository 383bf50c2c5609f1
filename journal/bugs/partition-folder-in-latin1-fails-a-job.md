# A partition folder in Latin-1 failed a job

A job failed with "invalid argument" if its location had an empty partition folder whose name is not UTF-8.

**Found by.** An independent test of the checks before publishing. Release 08eb69c1 does not have the bug.

**Cause.** The search for linked partitions walked an `os.DirFS`, which takes only names in UTF-8.

**Fix.** It uses `filepath.WalkDir`, at no cost.

**Test.** `TestLinkedPartitionsAreFoundBelowANameThatIsNotUTF8`.
