# The check of the sticky bit was void in the lab

An `--overwrite` removed a part of the earlier output and then failed, at an append-only file or, in the lab, at another user's folder with the sticky bit.

**Found by.** An independent test of the checks before publishing. Release 08eb69c1 has the bug too.

**Cause.** The check copied the kernel's rules, and trusted user 0. The lab's coordinator is that user only in its own namespace. And `access` does not show that a file is append-only.

**Fix.** Linux is asked, by `rmdir` on the file. It makes all its checks of a removal first, and only then finds that the file is no directory. On macOS we read owners and flags, which has been compiled but not run.

**A refusal that only the file server makes**, as for root under NFS's `root_squash`, cannot be foreseen. So the files now stay in the fence's bin until all have been moved there. If one is refused, the others are moved back, and `_SUCCESS` last.
A paused remover could thus put files back after the next job had looked. So in a directory a job now also closes all fences before its first look.

We thought of trying a removal on a second link to each file. A refused trial would leave that link for good, and a server may refuse the link and allow the removal. We had no NFS server, and tried the command on a FUSE file system that refuses one name: it failed with the earlier output whole, and succeeded once that was allowed.

**Cost.** The room of the earlier files is freed when the last has been moved, or after a crash by the next command.

**Test.** `TestARemovalThatIsRefusedUndoesThoseBeforeItUnlessItsFenceHasClosed` in `store`. `TestTheStickyBitHoldsForTheRootOfAUserNamespace` and `TestAnImmutableOrAppendOnlyFileIsNotRemovable` need root.
