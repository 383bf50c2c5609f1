# A job fails at its end if a partition's folder is a symbolic link, or if two differ only in case and the file system ignores that. The latter leaves files visible

A job did all of its work before it found that a partition could not be published.

**Found by.** An independent review of the promises.

**How it showed.** With `allele=C` a symbolic link, the job failed after its last round. With the values `A` and `a` on a file system that ignores case, it also left six files visible, with no `_SUCCESS`.

**Cause.** The names are first tried as the files are published, and first compared after that. This is what was left by the fixes for [case](partitions-differ-in-case.md) and for [links](overwrite-deletes-through-a-planted-link.md).

**Open.** No fix has been tried yet. The names could be checked before the commit.

**Test.** [Its script](../../test/known/testdata/slow/partition-that-cannot-be-published.py) is expected to fail. `make known` runs it.
