# A file that a Python thread wrote after its step had returned could be lost

**How it showed.** An independent review let a thread write while the next round began. When a worker died, the job committed without that rank's rows.

**Cause.** A `Round` stayed usable, so the file went to whichever round was running, or after the last to none.

**Fix.** When a step returns, the round waits while something still holds its `Round` and a thread is at work. A use after that raises, and fails the job even if the exception is dropped. Failing alone would not do: a worker that dies, or a job that commits, before the thread writes would leave nobody to say so.

**Test.** `test_a_round_waits_for_the_threads_that_may_still_write`, `test_a_round_that_is_used_after_its_step_fails_the_job_even_if_that_is_caught`.

**Cost.** Writing cannot overlap the next round. A thread that runs on in the background while something holds `r` delays one round of each worker, by half of `--hang-timeout`, or by 5 s if it is a daemon. If it is no daemon and still ticks or computes when the step returns false, the step hangs, as Python would at its exit.

**Review.** The first fix waited without a limit, and for no daemon. So a thread that read ahead into a queue, or showed progress, made a job hang that had been exact, while a write from `multiprocessing.pool.ThreadPool` or from a process pool's callback was still lost. Now a thread that waits for the step on a queue or an event is not waited for, daemons that run the job's code and pools with tasks are, and each thread is waited for in vain only once. `test_a_thread_that_holds_a_round_may_outlast_it`, `test_a_round_waits_for_daemons_and_for_pools_of_processes`.

**Open.** A thread that was left to run may write later. That fails the job, unless its worker has died or the job has committed by then: the file is then missing, with status 0. Nothing can tell such a thread from one that will never write, and to refuse both would fail exact jobs. Nor does anything wait for a process that the step has forked and not joined.

For the same reason a thread that is no daemon, and ticks for ever while something holds `r`, hangs the last step, though that job committed before. To leave it behind would risk a missing file instead. Make it a daemon, or end it before the step returns.
