# A job fails if a rank's first four workers all die before their hello

**How it showed.** An independent review killed each of the first four workers of a job of one rank, within milliseconds of its start. They were launched at 0, 10, 20 and 40 s.
At 60 s the job failed with `no worker came for 1m0s`, and advised to check that workers can reach the coordinator. The same command resumed it, and it was exact. All this is so at b816a44 too.

**Cause.** An invocation is asynchronous, so the platform does not say that its worker has died. To the coordinator such a death looks like a firewall or a wrong `--advertise`.
For those, [a first roster that has not grown for a minute](../quota.md#a-job-that-cannot-start) fails the job, since all the other workers wait at a cost. That minute has room for four launches, or five if another rank has a worker.
A resumed job begins in the same way.

**Options.** The [rule for replacements](storm-outlasts-the-round-timeout.md), ten launches in 95 s, does not fit into the minute.
To launch faster would only raise the number, and a job of 1,000 workers behind a firewall would pay for 10,000 invocations where it pays for 4,000.
To go on with one launch until `--round-timeout` is cheap, but a wrong `--advertise` is promised to show in about a minute.

**Fix.** [First](deaths-end-a-working-job-after-a-minute.md), the minute ended once any worker had come. Now the coordinator also asks the platform, whenever it launches rank 0 again before that.
A lab host says whether that ticket's worker was killed from outside before it had said anything. If so, the minute begins anew. A kill for memory or age and a crash do not count, since those would come again.
With its first six workers killed, a query on one rank failed at 60 s before, and now succeeds in 102 s.

**What is left.** Lambda does not say how an asynchronous invocation has ended. A launcher's status 137 does not tell such a kill from one for memory, so its three tries still end a job that has never had a worker. No saved work is lost.

**Cost.** One more call to a lab host for each such launch.

**Tests.** `TestFirstWorkersThatAreKnownToBeKilledDoNotUseUpTheWaitForTheFirst` in `internal/coordinator`, and `TestTheLabTellsOnceOfAWorkerThatWasKilledBeforeItsHello` in `internal/lab`.
`TestFirstWorkersThatNeverComeAreLaunchedFourTimesAtMost` shows a platform that says nothing, and `TestGapAJobFailsIfItsFirstWorkersDieOnAPlatformThatDoesNotSayWhy` that its job fails.
