# A file that a Python thread wrote after its step had returned could be lost

**How it showed.** An independent review let a thread write while the next round began. When a worker died, the job committed without that rank's rows.

**Cause.** A `Round` stayed usable, so the file went to whichever round was running, or after the last to none.

**Fix.** When a step returns, the round waits while something still holds its `Round` and a thread that is no daemon is at work. A use after that raises, and fails the job even if the exception is dropped. Failing alone would not do: a worker that dies, or a job that commits, before the thread writes would leave nobody to say so.

**Test.** `test_a_round_waits_for_the_threads_that_may_still_write`, `test_a_round_that_is_used_after_its_step_fails_the_job_even_if_that_is_caught`.

**Cost.** Writing cannot overlap the next round. A thread that holds `r`, is no daemon and never ends now counts as a hang. As at Python's own exit, nothing waits for a daemon.
