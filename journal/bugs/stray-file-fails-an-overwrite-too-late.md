# `--overwrite` removed the earlier output, and then failed for a file that it could have seen before

**How it showed.** A review put `logs/run.txt` in the location while the job ran. The job ended with no `_SUCCESS`, old or new.

**Cause.** Before removing the earlier output, a job looked for strays only at the top and in partitions. Its last listing looked in every directory.

**Fix.** Both look at the same objects.

**Test.** `TestAnEarlierOutputStaysIfAStrayFileWillFailTheJob` in `internal/location`.

**Cost.** None.
