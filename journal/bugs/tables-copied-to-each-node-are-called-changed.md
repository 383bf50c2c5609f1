# Tables that were copied to each node are said to have changed

A job whose nodes each had a copy of its tables failed, saying falsely that they had changed.

**Found by.** An independent review of the promises.

**How it showed.** The copies were made with `cp -a`, at the same path. The message advised a new location, which failed in the same way.

**Cause.** A file is known by its inode and change time. The coordinator takes them on its machine, and a worker compares them on another.

**Fix.** A file with the listed size and time but another inode is called a copy, and the job says that the nodes must share a file system. Reading it was rejected: `cp -p` of other rows of one size looks just the same, and only a hash of every byte on every node could tell.

**Test.** `TestANodesOwnCopyOfAFileIsNotSaidToHaveChanged` in internal/engine/op/scan.
