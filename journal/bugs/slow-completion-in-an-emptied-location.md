# A completion that was still running outlived the emptying of its location, and landed in the next job's output

**How it showed.** An independent review stalled versitygw on one part, killed the job, emptied the location and ran another job there. That ended with status 0, and then a file of the first appeared under its `_SUCCESS`. When the stalled upload was `_SUCCESS`, it landed over the next job's files, with `--overwrite` too.

**Cause.** versitygw lists no upload that it is completing, so the sweep after a new job's claim missed it. `--overwrite` looked in the earlier job's log, but an emptying deletes that, and no log names the upload of `_SUCCESS`.

**Fix.** The inventory that MinIO needed is now staged on versitygw too, which is known by the form of its uploads' ids. It names each upload with its parts, and a second one names `_SUCCESS`. The sweep waits for what it names. A file that lands then has the job refused, or is replaced by `--overwrite`, and a `_SUCCESS` that lands alone is removed. A coordinator that has taken over waits for an earlier one's `_SUCCESS` in the same way. The search through earlier logs is gone. An inventory that the store loses while it is written is staged again.

**Test.** `TestAnEarlierJobsSlowCompletionDoesNotLandUnderTheNextSuccess`, `TestAJobDoesNotEndWhileAnEarlierCoordinatorsSuccessCanStillLand` and `TestAnInventoryThatIsLostIsStagedAgain` in `internal/location`.

**Cost.** On versitygw, six small uploads more for each publishing, about 30 requests. As on MinIO, an emptying that deletes an inventory just while it is being read leaves the location refused until an upload is aborted.
