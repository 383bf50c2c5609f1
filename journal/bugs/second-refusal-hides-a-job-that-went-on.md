# A job that took its location back for the second time could have its files removed under `_SUCCESS`

**How it showed.** An independent review read the code, and then showed it in the simulation of a location. A job with `--overwrite` is refused, goes on all the same, and is paused just before it removes the files of the job
that it displaced. That job's standby writes a claim, sees that the other has saved a round, and rightly gives up. A third job is refused. Another of the first job's coordinators now takes the location back and publishes `_SUCCESS`,
and the paused job wakes and removes the files.

**Cause.** A job that [takes its location back](refused-overwrite-displaces-a-job.md) asked only whether the job that its newest claim follows had saved a round. Its earlier claim, which had failed that test, was forgotten.
A command that resumes the job did not have this fault.

**Fix.** The earlier claim must pass the test before another is written.

**Review.** Asking one job was still not enough. A job now [asks every job that has claimed since its first claim](void-claim-comes-to-count-and-hides-a-job.md), in place of that part of the fix.

**Test.** `TestAnotherRefusalDoesNotHideThatARefusedJobHasGoneOn` in `internal/location`.

**Cost.** One more read of a log, from the second refusal on.
