# An input that was rewritten in place with the same size and time passed for the old one

**How it showed.** An independent review replaced a table with `cp -p` from a tree whose times are all alike. The old output was reported as finished.

**Cause.** In a directory a file's version was its inode, size and modification time, all of which that keeps.

**Fix.** The version also has the inode's change time, which no ordinary program can set. Removing `_SUCCESS` by its version leaves that out, since a file of
ours is never rewritten and its change time moves when its staged name goes.

**Test.** `TestAFileThatIsRewrittenWithItsSizeAndTimeHasChanged` in store.

**Cost.** A job on a directory that an earlier release began cannot be resumed. Its refusal used to say that the files had changed. It now says that another version of the program began the job, or an earlier release:
`TestFilesAreNotSaidToHaveChangedIfAnotherVersionNamedThemOtherwise`.

**Open.** An input whose mode or owner changes, or which gets another hard link, counts as changed, also under a running job. `TestGapAFileWhoseModeChangesCountsAsChanged` in store shows it.
It cannot be cured from what `stat` says. A `chmod`, and a `cp -p` from a file of the same size and time with that mode, leave the same record: a new mode, a new change time and nothing else.
A rule that lets the first pass lets the second pass too, and gives a wrong answer where this gives a refusal. Only a hash of every input, taken before the job begins, could tell them apart.
One process would then read all of both tables at each start, also the columns and row groups that the job promises not to read.

Falling back on the content when only the change time differs does not help either. By then the old content is gone, and nothing was kept of it to compare with. A Parquet footer will not do, since other rows can have the same sizes and statistics.

**Looked at again, and left.** Each way that we found trades this refusal for a wrong answer that is rarer but silent:

| Way | Lets through |
|---|---|
| Accept a new change time if the mode, owner or number of links changed too | A `cp -p` from a file with another mode. It also still refuses a `chmod` to the same mode, and a link that came and went |
| Accept it if the footer is the same | A corrected value in a page whose size and bounds stay the same |

One way gives no wrong answer: the command could begin the job again by itself, on the files as they are then. We decided against it. A command without `--overwrite` would then drop saved rounds, which no retry may do, and it would do so for a real rewrite in the middle of a job too, of which its owner should hear.
A running job's error now names these causes.
