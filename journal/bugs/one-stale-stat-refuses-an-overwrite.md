# One stale stat refused an overwrite

If a command's first look at its output directory got `ESTALE` or `EIO`, `--overwrite` was refused, saying that another job had been run there.

**Found by** an independent test of the operator's tools, which failed each file call in turn. No release had the bug.

**Cause.** Every error was taken to mean that no directory was there, in the Python package too.

**Fix.** The directory is then unknown, and the command asks again as it submits the job. An error in the later comparison ends the command with that error.

**Cost.** None.

**Tests.** `TestADirectoryThatCannotBeAskedAboutIsNotTakenForAbsent` in `store`, and `python/tests/test_given.py`.
