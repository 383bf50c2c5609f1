# The old `_SUCCESS` stood over a new output

If a gateway answered the removal of `_SUCCESS` without passing it on, `--overwrite` swapped the files under the old one.

**Found by.** An independent test of outputs and their locations.

**How it showed.** A proxy answered the `DELETE` with an empty 200 for three seconds. Readers got every row twice for a while. The job then failed, and left the old `_SUCCESS` over none of its files. Release 08eb69c1 has the bug too.

**Cause.** The job took the reply's word that `_SUCCESS` had gone.

**Fix.** Every removal of `_SUCCESS` is followed by a listing, and is repeated for up to a minute while that shows the same version. After that the job fails, and the earlier output is whole. We chose a listing over a `HEAD`, since a gateway's 404 to a `HEAD` cannot be told from the store's.

**Cost.** One small listing for each overwrite.

**Test.** `TestNoFileIsSwappedUnderASuccessThatWasOnlySaidToBeRemoved` in `internal/location`.
