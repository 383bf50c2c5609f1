# A takeover forgets a dead worker's seconds

If a worker dies at a takeover, `worker_seconds` and the cost lose most of its time, which was up to 28% of a job's.

**Found by** an independent check of reports against their promises.

**Cause.** `onHeartbeat` takes all that an adopted worker has used out of the job's older total, also what it has used since that total was noted.

**Open.** No fix has been tried. Usage could be kept by worker, so that an adopted one replaces only its own entry.

**Test.** `test/known/testdata/slow/takeover-forgets-a-dead-workers-seconds.py`, which is expected to fail.
