# The check of the sticky bit was void in the lab

An `--overwrite` removed a part of the earlier output and then failed, at an append-only file or, in the lab, at another user's folder with the sticky bit.

**Found by.** An independent test of the checks before publishing. Release 08eb69c1 has the bug too.

**Cause.** The check copied the kernel's rules, and trusted user 0. The lab's coordinator is that user only in its own namespace. And `access` does not show that a file is append-only.

**Fix.** Linux is asked, by `rmdir` on the file. It makes all its checks of a removal first, and only then finds that the file is no directory. On macOS we read owners and flags, which has been compiled but not run.

**Still open.** A refusal that only a file server makes is not foreseen, as for root under NFS's `root_squash`. We had no such server to try.

**Cost.** None.

**Test.** `TestTheStickyBitHoldsForTheRootOfAUserNamespace` and `TestAnImmutableOrAppendOnlyFileIsNotRemovable`. Both need root.
