# On S3, `--overwrite` has removed the earlier `_SUCCESS` by the time that a flipped bit shows

**How it showed.** An independent review flipped a bit of a staged part on versitygw's disk. While the job made that file again, the location had no `_SUCCESS`, and both jobs' files.

**Cause.** S3 returns no byte of an upload until it is completed, and that makes it visible under its final name. The earlier `_SUCCESS` must go first, or it would stand over a mixture.

**A known issue.** Nothing is lost. The earlier files stay until all of the new ones have been read back, a copy of their `_SUCCESS` is kept under `_lockstep`, and the same command finishes the job.

No order of requests avoids it. The bytes that readers will get can be read only once they are visible, and they may be visible only once the earlier `_SUCCESS` has gone. Checking any other copy of them says nothing about this one.
A check of the upload's parts cannot either: S3 lists the checksums that it took on arrival, and a completion is itself a write that can be damaged. So up to the moment when the earlier `_SUCCESS` must go, a damaged job gets the same answers as a sound one, which must remove it.

**Test.** `TestGapOnS3TheEarlierSuccessGoesBeforeTheNewFilesAreReadBack` in `internal/location` shows the gap. `TestEarlierFilesStayUntilTheNewOnesHaveBeenPublished` in `internal/location` holds the rest.

**Cost.** None.

**Tries that failed.** Neither was built. Files could be completed under hidden names, read back and then copied, but a copy can be damaged as a part can, and [nothing fences a late one](success-alone-in-an-emptied-location.md). Putting the earlier `_SUCCESS` back would need the new files removed first, and those of the rounds that the rollback keeps exist nowhere else.

We then built the remaining order: publish and recheck the new files, and only then remove the earlier `_SUCCESS` with its files. The model failed at its first seed, with that `_SUCCESS` over both jobs' files. Every overwrite would show doubled rows for a while, to spare a rare one a time without `_SUCCESS`. It was not kept.

Then we built putting it back. On a loss the job destroyed all of its own files, published the kept copy of the earlier `_SUCCESS` behind the usual fence, and went back to its first round with a file. The model passed, with the job paused at every step of that. But `TestOverwriteWithAFrozenCoordinator` failed in all four of its runs: the check of the promises found saved rounds done again whose files the store had not lost. That gives up rounds that were confirmed as saved, to bring back a mark over files that are never in danger. And the time without `_SUCCESS` only gets shorter. It was not kept.
