# A job fails if a rank's first four workers all die before their hello

**How it showed.** An independent review killed each of the first four workers of a job of one rank, within milliseconds of its start. They were launched at 0, 10, 20 and 40 s.
At 60 s the job failed with `no worker came for 1m0s`, and advised to check that workers can reach the coordinator. The same command resumed it, and it was exact. All this is so at b816a44 too.

**Cause.** An invocation is asynchronous, so the platform does not say that its worker has died. To the coordinator such a death looks like a firewall or a wrong `--advertise`.
For those, [a first roster that has not grown for a minute](../quota.md#a-job-that-cannot-start) fails the job, since all the other workers wait at a cost. That minute has room for four launches, or five if another rank has a worker.
A resumed job begins in the same way.

**Open.** `TestGapFourDeathsBeforeTheFirstHelloFailAJob` shows it. The [rule for replacements](storm-outlasts-the-round-timeout.md), ten launches in 95 s, does not fit into the minute.
To launch faster or wait longer would only raise the number, and a job of 1,000 workers behind a firewall would pay for 10,000 invocations where it pays for 4,000. Neither was built.
To tell the two apart, the platform would have to report how an invocation ended. No saved work is lost.

**Narrowed.** This now takes the first four workers of every rank: see [deaths-end-a-working-job-after-a-minute](deaths-end-a-working-job-after-a-minute.md).
