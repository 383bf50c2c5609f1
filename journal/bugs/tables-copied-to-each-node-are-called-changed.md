# Tables that were copied to each node are said to have changed

A job whose nodes each had a copy of its tables failed, saying falsely that they had changed.

**Found by.** An independent review of the promises.

**How it showed.** The copies were made with `cp -a`, at the same path. The message advised a new location, which failed in the same way.

**Cause.** A file is known by its inode and change time. The coordinator takes them on its machine, and a worker compares them on another.

**Open.** No fix has been tried yet.

**Test.** [Its script](../../test/known/testdata/slow/tables-copied-to-each-node-are-called-changed.py) is expected to fail. `make known` runs it.
