# `--overwrite` deleted files outside its location, through a link that someone had planted there

**How it showed.** An independent review put a link named like a partition in a shared output directory, and a `_SUCCESS` that listed the files behind it. The job deleted them, with status 0.

**Cause.** `_SUCCESS` alone made a file an earlier job's, and a removal followed links.

**Fix.** A manifest counts only for files that are named for its job. A directory's removals go through `os.Root`, which follows no link out of it, even one that is planted at the last moment. Of a partition that is a link, only the link is removed. Publishing through a link is refused.

**Test.** `TestNothingIsChangedThroughALinkOutOfADirectory` in `store`, and `TestAManifestCannotNameAUsersFileForDeletion` in `internal/location`.

**Cost.** A job fails if one of its partitions is a symbolic link when it publishes. If `_lockstep` is a link to another directory, nothing under it is tidied, and a job that has to discard an upload there fails.
