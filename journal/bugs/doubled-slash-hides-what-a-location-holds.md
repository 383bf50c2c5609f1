# A job wrote into somebody else's table if its output's URL had a doubled slash

**How it showed.** On versitygw, `--out s3://bucket/f//y` was not refused, though `f/y` held a table. The job published its file there four times, failed since it never saw it, and left all four in the table. `./` and `../` in the key failed the same way. Who found it was not recorded.

**Cause.** Such a server cleans a key when it writes, but lists nothing under the prefix as it was spelt. The location looked empty, whatever it held.

**Fix.** If the key is not clean, a new job lists the marker that it writes before its claim. If that is not listed, the job is refused, and told the clean URL. On a store that tells such keys apart it runs as before.

**Test.** `TestALocationThatTheStoreDoesNotListIsRefused` in `internal/location`.

**Cost.** One listing for such a URL. The refused job can leave `_lockstep/create-once` behind, which readers ignore.
