# A pause at the start fails the job

A job whose machine was paused for a minute, before every rank had had a worker, failed as it woke and blamed the network.

**Who found it.** An independent review, which stopped all processes of a query for 65 s.

**Cause.** The minute in which the first workers must come ran on while the coordinator could admit none.

**Fix.** The driver, which notices a pause already, tells the machine, and the minute begins again. A launch that has timed out is then repeated too. Once one worker has come, [the minute no longer applies](deaths-end-a-working-job-after-a-minute.md).

**Cost.** A coordinator that is paused again and again finds a wrong `--advertise` only at `--round-timeout`.

**Test.** `TestAPauseIsNoPartOfTheWaitForTheFirstWorker`.
