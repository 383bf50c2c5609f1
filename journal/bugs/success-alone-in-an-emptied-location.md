# `_SUCCESS` can appear alone in an S3 location that has just been emptied

**How it showed.** Our own documents admitted it, and an independent review reproduced it: a job reads its claim, the location is emptied, and its request to publish `_SUCCESS` arrives.

**Cause.** Unfinished uploads outlive the emptying, and completing one depends on no other key.

**A known issue.** It is narrower. Only the coordinator that had published it took it back; now its successor and a standby do too, and all of them abort a `_SUCCESS` that is still on its way. It stands until one of them does, and for good if all have died. The next job refuses the location, or with `--overwrite` removes it.

No request can close the rest. To fail after an emptying, it must depend on an object that the emptying deletes. S3's conditions are all on the key that is written, and `_SUCCESS` is absent both before and after. A copy depends on its source too, but a server that has opened the source goes on without it.

**Why no fix is possible.** S3 has no request that empties a prefix. A tool lists it, and then deletes what it has listed. So take this order: the tool lists the job's files, the job publishes `_SUCCESS`, finds all of them, and ends, and the tool deletes them.
Every answer that the job got is that of a run with no emptying, in which it must publish. That holds for any design, and even on a store with transactions over many keys.

**Test.** `TestGapSuccessOfADeadJobCanStandAloneInAnEmptiedBucket` in `internal/location` shows the gap. `TestAbandoningAnEmptiedLocationStopsASuccessThatIsOnItsWay` there, and `TestWhoeverFollowsACoordinatorTakesBackASuccessThatStandsAlone` in `internal/coordinator`, hold what was closed.

**Cost.** A few requests for a job that has lost its location.

**Tries that failed.** `CopyObject` is the one request that writes a key only if another exists, so we tried making `_SUCCESS` a copy of an object under `_lockstep`. On versitygw 1.8.0 and on MinIO a copy without its source does fail. But both ignore `If-None-Match` on a copy, and replaced a `_SUCCESS` that was there. We then stalled versitygw as it opened the source, removed the source and wrote a later job's `_SUCCESS`: the old job's replaced it. That would trade a false mark in a location that nobody has claimed for one over a finished job's output. Amazon's S3 is documented to honour the condition, but we cannot test there. A condition on `_SUCCESS` itself needs a placeholder under that name, which readers would take for success.

**Another try** was to use a copy only where a probe finds the condition honoured. SeaweedFS 4.18 does honour it: of six copies at once, one won, in each of 15 trials. We still did not build it. The next job stops a late `_SUCCESS` by aborting its upload, and nothing stops a copy that has read its source. So the mark could appear in a location that a new job has claimed, which today it cannot.

**We then built it on the model**, with the next job or coordinator removing the copy's source. With a copy that is one step, the gap closed and `TestAnOldJobPausedAtAnyStepCannotSpoilANewOne` passed. With a copy that reads its source and lands later, ten of that test's stories failed: the old job's `_SUCCESS` appeared in a location that a new job had claimed. Four of them are plain overwrites with no emptying, which are safe today. We know of no server that promises the one step, and no probe could show it. It was not kept.
