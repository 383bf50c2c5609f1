# A file that a step wrote before a milestone was lost if its worker died

**How it showed.** An independent review wrote a file, passed a milestone and killed the worker. The job succeeded with 3 of its 4 files.

**Cause.** `Milestone` did not check its rule that no file has been begun. A `Report` before it was lost in the same way.

**Fix.** After a file or a report, a milestone only saves its state, and no replacement begins there. So such a program still runs, and is exact after a death too.

**Test.** `TestNoReplacementBeginsAtAMilestoneThatFollowsAFileOrAReport`.

**Cost.** The replacements of such a step run it from its start.
