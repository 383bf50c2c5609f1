# Half of a failed Spark append was read

The files of a Spark append that had died between its tasks' commits were read, because the `_SUCCESS` of an earlier write lay beside them.

**How it showed.** It was a known issue, listed as beyond prevention. An independent review laid out what Hadoop's committer leaves, and got 1,500 rows of a table that had 1,000 committed.

**Cause.** Any `_SUCCESS` overruled `_temporary/`, in case that was only a stale attempt's.

**Fix.** Files in `_temporary/` refuse the table whatever lies beside them, in `verify` too. An `@FILE` still reads what it names.

**What else was weighed.** Comparing the times of the two would let some stale attempts pass. But copying a table gives its files any order of times, and the failed append would be read again.

**Cost.** A whole table with a stale attempt's files is refused until they are removed.

**Test.** `TestASparkJobThatHasNotFinishedIsRefused`, which used to demand the wrong reading. Two tests of hidden directories now use another name than `_temporary`.

**What is left is [a limit](../../docs/tables.md#what-a-table-cannot-show).** An append that has left no file in `_temporary/` looks like files that were added by hand: `TestGapAFailedSparkAppendThatLeftNoTraceIsRead`. No fix is possible. `_SUCCESS` is empty, and no file says how many tasks its job had, so the names and bytes are just those of a finished append with fewer tasks. Only the times differ, and a copy of a sound table can have the same.

We looked at the times once more, by job. The failed append's files are all newer than `_SUCCESS`, and the earlier job's all older. But a finished job's files that were moved in from a staging folder have just those times, and so has a mirror whose sync skipped the unchanged, empty `_SUCCESS`. Nor does a gap in the tasks' numbers show anything, since a task with no rows writes no file.
