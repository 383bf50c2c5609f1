# On a file system that ignores case, the partitions `A` and `a` became one

**How it showed.** An independent review partitioned by a column with both values. The job ended with status 0, and the rows of one value read back with the other.

**Cause.** A file was linked into whichever directory answered to its name, and what was listed was never compared with the manifest.

**Fix.** Just before `_SUCCESS` the job lists the location, and every name must be the manifest's. If one differs only in case, the job fails and says to choose another file system.

**Test.** `TestSuccessIsPublishedOnlyOverItsOwnList` in `internal/location`.

**Cost.** The job fails only at its end, and the files that it has published stay, with no `_SUCCESS`.
