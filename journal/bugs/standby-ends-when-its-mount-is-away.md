# A standby ended when its mount was away

A standby said that its job had ended, and exited with 0, if the output's mount was away for one look.

**Found by.** A review of the code. A test with a live coordinator then showed it.

**Cause.** Below a bare mount point there is no claim, just as in a location that was emptied. The job went on with no standby.

**Fix.** The standby gives up only after 3 s with neither a claim nor an answer from its leader. A leader whose location was really emptied ends its job, and stops answering. A longer wait alone would only have moved the limit.

**Cost.** A standby ends 3 s later after an emptying. One that loses both its mount and its leader still ends, since a finished output that was moved away looks the same. The same command resumes that job.

**Test.** `TestAStandbyWhoseMountIsAwayStaysWhileItsLeaderAnswers` in `internal/coordinator`.
