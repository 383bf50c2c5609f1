# An expiry that left an older claim voided the job

If a rule for old files had taken the claim before a job's and left a still older one, the job was not found, and an unfinished one began again.

**Found by** a review of what [the first fix](expired-old-claim-voids-the-new-job.md) had left. Such rules remove objects in no order.

**Cause.** A gap below a claim looked just like a late claim over a new job's, after an emptying.

**Fix.** Each claim names its founder: the job that found the location empty. A job after an emptying is a founder itself. So a claim over a gap counts if its log is there and all lower claims have its founder.

**Not chosen.** The hash of the claim before, which is the very one that is gone. A list of all earlier jobs, which would grow for ever.

**What is left.** Claims of earlier releases have no founder, so one of those below a gap still voids the job until it expires too.

**Cost.** One field. The lower claims are read only while there is a gap.

**Test.** `TestAJobOutlastsAnExpiryThatLeavesAnOlderClaim` in `internal/location`.
