# A claim with no log refuses outputs below it

A job that is killed between its claim and its log keeps other outputs out of the folders below it, which is left so on purpose.

**Found by.** Reading `internal/location/nested.go`.

**How it showed.** A proxy held a job's first log entry, and the job was killed. After 66 s a job for a folder below it had status 2, though one for the location itself passes over such a claim after a minute.
The refusal said to remove `_lockstep/` above, and the job then ran.

**Why it stays.** The claim's writer may only be paused. A job in the same location fences it with a later claim, but a job below may write nothing above itself. If the first job woke after its look at the folders below, both could finish, and its readers would get the other's rows.
Another listing after the first log entry, at takeovers too, could prevent that. It was not built: a job that is killed a moment later refuses those folders anyway, as the documents say of any unfinished job.

**Test.** `TestNoJobBeginsInAFolderOfAnUnfinishedJob` has a claim with no log above, though a fresh one.
