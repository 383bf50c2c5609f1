# The expiry of an old claim voided the job after it

A rule that removes old files took the first job's claim, and the job that had overwritten it was then no longer found.

**How it showed.** An independent test of the operator's tools removed only files of the first job. For the second, `status` said that there was no job. Its command was refused if it had finished, and otherwise began again without its saved rounds.

**Cause.** A claim was void without the claim before it, so that one which arrives after an emptying counts for nothing. That held for ever.

**Fix.** A claim also counts if no lower one is left and its job's log is there. An emptying takes the log too, and a job that finds the location empty writes a lower claim, which voids the late one as before.

**What that left.** While a purge had taken the claim before and left a still older one, the job was not found: see [the second fix](expiry-that-leaves-an-older-claim-voids-the-job.md).

**Cost.** Two more requests for each check of such a claim.

**Test.** `TestAJobOutlastsTheExpiryOfTheClaimsBeforeIt` in `internal/location`.
