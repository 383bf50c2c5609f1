# A partition that could not be published left files visible

A job did all of its work before it found that a partition could not be published.

**Found by.** An independent review of the promises.

**How it showed.** With `allele=C` a symbolic link, the job failed after its last round. With the values `A` and `a` on a file system that ignores case, it also left six files visible, with no `_SUCCESS`.

**Cause.** The names are first tried as the files are published, and first compared after that. This is what was left by the fixes for [case](partitions-differ-in-case.md) and for [links](overwrite-deletes-through-a-planted-link.md).

**Fix.** A new job is refused if a partition in its location is a link, unless that holds earlier files and so goes with them. Before the first file is published in a directory, and before any earlier one is removed, the job checks that no folder is a link, that each takes a file, that no two differ only in case where the file system ignores that, and that every staged file is there with its size.

**Unicode forms.** The check now also asks whether the file system finds a composed `é` by its decomposed name, and if so compares the folders in one form. On a FUSE file system that ignores both, either clash now fails the job with no file visible. `TestPartitionsThatDifferOnlyInFormArePublishedOnlyWhereTheyStayApart` shows it.

Such a job fails only at its end, since the values are known only once the rows are written. No order of work could let it succeed there, so that is now a documented limit.

**Cost.** One more walk over the partitions at the start, and one more look at each staged file.

**Test.** `TestWhatCannotBePublishedIsFoundBeforeAnyFileComesOrGoes` and `TestALinkedPartitionRefusesAJobUnlessItGoesWithTheEarlierOutput` in `internal/location`.
