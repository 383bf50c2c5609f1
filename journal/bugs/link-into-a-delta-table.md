# A directory with a symbolic link to a partition of a Delta table was joined with that partition's dead files

**How it showed.** By reading: `view/p=a` leads to `delta/p=a`. The input `view/p=a` was refused, but `view` was listed with all of the partition's files. Who found it was not recorded.

**Cause.** A log was looked for below the input's root and above it, but not above the directories that links below the root lead to.

**Fix.** It is looked for there too, for each link through which the table has a file. A link to one file picks that file, as a list does. `verify` does not look there.

**Test.** `TestALinkToAPartOfAFormatsTableIsRefusedIfItsFilesAreRead` in `join/internal/table`.

**Cost.** A local input's directories are read once more.

**Review.** Each link looked again in every directory above its target. A dry run on 3,000 links to partitions that lie beside a `metadata` directory of 3,000 files
had taken 1.3 s, and was now stopped after 40 s. Each log is now looked for once, also for the lines of a list, and it takes 1.7 s. See `TestALogIsLookedForOnceForAllTheDirectoriesBelowIt`.
