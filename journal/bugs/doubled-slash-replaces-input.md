# A job replaced its own input if the output's URL had a doubled slash

**How it showed.** An independent review read `s3://test/out` and wrote to `s3://test//out` with `--overwrite`. The job ran, and deleted its input.

**Cause.** The store trimmed the slashes, but the join compared the two URLs as text.

**Fix.** `store.Absolute` spells a bucket's URL as the store opens it. Locations are compared by `store.Canonical`, which also cleans the key, since a server that keeps its objects in a directory may do so. The join also compares directories by inode, for one that is mounted twice or is on a file system that ignores case.

**Test.** `TestALocationHasOneName` in `store`, and `TestAnOutputInAnInputIsRefusedHoweverABucketsKeyIsSpelt` in `join`. The comparison by inode has no test of its own.

**Cost.** Two keys that differ only by a doubled slash count as one location, also on a store that tells them apart.
