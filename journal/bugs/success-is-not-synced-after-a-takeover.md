# A job was reported committed although nobody had synced its `_SUCCESS`

**How it showed.** An independent review killed a coordinator between linking `_SUCCESS` and syncing the directory. Its successor ended with status 0 and no sync.

**Cause.** A `_SUCCESS` that was visible was taken for one that was durable.

**Fix.** The store has a new call, `Sync`. A takeover, the same command and `status` make it before they report a `_SUCCESS` that another process wrote.

**Test.** `TestSuccessIsReportedOnlyOnceItIsDurable` in `internal/location`, and `TestNoWriteToADirectorySucceedsWithoutASync` in `store`.

**Cost.** One sync of a directory, and nothing on S3. `store.Store` has one more method.
