# Deaths made a working job hopeless

A lookup that saved rows in every round was failed after a minute of deaths, with the false reason that its workers spend their lives on starting and loading.

**Found by.** An independent test that killed one of three workers every 3 s. Drawn jobs failed so too, one at 81% done.

**Cause.** The rows that the deaths cost were taken for the job's pace. Rounds shrank without becoming shorter, which is the sign of a hopeless job.

**Fix.** A [disturbed round](../disturbed-rounds.md) clears those counts, and does not slow the pace.

**Cost.** A job that is hopeless and loses workers in every round crawls on.

**Test.** `TestAJobFinishesOnceItsFaultsStop`.
