# Six replacements that died before their hello failed a job, though a rank may lose ten workers

**How it showed.** An independent review killed the only worker of a job, and then each of six launches within milliseconds of its start. They were made
5, 10, 20, 20 and 20 s apart, and a `--round-timeout` of 90 s ran out. It did so at `b816a44` too. With a longer timeout, a job that had other workers would have failed
20 s after the sixth, with `no worker came`.

**Cause.** An invocation is asynchronous, so the platform does not say that its worker has died. Only the wait tells. That grew to 20 s, and the launches
had a limit of their own, below that of the deaths.

**Fix.** Once the roster has been full the wait grows only to 10 s, twice the slowest cold start with its connection, and a rank gets as many launches as it may have deaths.
Ten launches take the 95 s that six took, so a coordinator that no worker can reach gives up no later. A job's first workers are launched no more often than before, since
a firewall can make all of those fail, at a cost. The limits remain: each such death takes up to 10 s of the round's timeout, and the first workers have a minute, which is [four launches](four-deaths-before-the-first-hello.md).

**Test.** `TestARankOutlivesTenDeathsThoughNineComeBeforeTheHello` and `TestFirstWorkersThatNeverComeAreLaunchedFourTimesAtMost` in internal/coordinator.

**Review.** At the quota, a worker that cannot reach its coordinator holds the place for 30 s, so ten launches took 335 s where six took 215. A job with a `--round-timeout` of four minutes failed, where its coordinator used to resign. So it resigns after six if the next has had to wait for the quota. At first that limit [also failed jobs](six-launches-at-the-quota-end-after-a-minute.md). `TestWorkersThatEachHoldTheQuotaAndNeverComeEndTheJobOrItsCoordinator`.

**Cost.** Nothing if a replacement comes within 25 s. One that takes longer is launched up to four times more than before. The extra workers are rejected
when they come, or end after 30 s if they cannot reach the coordinator.
