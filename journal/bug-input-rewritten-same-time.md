# An input that was rewritten in place with the same size and time passed for the old one

**How it showed.** An independent review replaced a table with `cp -p` from a tree whose times are all alike. The old output was reported as finished.

**Cause.** In a directory a file's version was its inode, size and modification time, all of which that keeps.

**Fix.** The version also has the inode's change time, which no ordinary program can set. Removing `_SUCCESS` by its version leaves that out, since a file of
ours is never rewritten and its change time moves when its staged name goes.

**Test.** `TestAFileThatIsRewrittenWithItsSizeAndTimeHasChanged` in store.

**Cost.** An input whose mode or owner changes, or which gets another hard link, now counts as changed, also under a running job. A job on a directory that an
earlier release began finds its inputs changed.
