# Deaths end a working job after a minute

A job failed after a minute if one rank's first five workers died in their cold start, though another rank's had shown that workers can come.

**Who found it.** An independent review, with a program on two ranks.

**Cause.** The minute that is meant for a firewall or a wrong `--advertise` applied until every rank had had a worker. So did the rule that one launch that fails ends the job.

**Fix.** Both apply only while no worker has come in this run, under any of its coordinators. After that, a rank without a worker is treated as after any death.

**Cost.** If some workers of a program can never reach the coordinator and others can, those wait for `--round-timeout`, and not for a minute. [That is about $160](../quota.md#a-job-that-cannot-start) for 1,000 workers, as it is when a replacement cannot come. A job that the quota leaves short still dismisses its workers.

**Tests.** `TestOnceAWorkerHasComeTheOthersAreLaunchedUntilTheTimeout` replaces a test that required the failure, and `TestCaseATakeoverBeforeTheFirstRosterFills` now expects it at the timeout. For a job that has had no worker at all, see [four-deaths-before-the-first-hello](four-deaths-before-the-first-hello.md).
