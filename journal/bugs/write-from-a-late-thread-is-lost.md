# A file that a Python thread wrote after its step had returned could be lost

**How it showed.** An independent review let a thread write while the next round began. When a worker died, the job committed without that rank's rows.

**Cause.** A `Round` stayed usable, so the file went to whichever round was running, or after the last to none.

**Fix.** When a step returns, the round waits while something still holds its `Round` and a thread is at work. A use after that raises, and fails the job even if the exception is dropped. Failing alone would not do: a worker that dies, or a job that commits, before the thread writes would leave nobody to say so.

**Test.** `test_a_round_waits_for_the_threads_that_may_still_write`, `test_a_round_that_is_used_after_its_step_fails_the_job_even_if_that_is_caught`.

**Cost.** Writing cannot overlap the next round. A thread that runs on in the background while something holds `r` delays the round that began it, and the last: by half of `--hang-timeout`, by 5 s if it is a daemon, and by a minute if its code names `write` or `save`, even a file's. Each new thread is waited for anew. A thread that writes for ever holds the round until it times out.

**Review.** The first fix waited without a limit, and for no daemon. So a thread that read ahead into a queue, or showed progress, made a job hang that had been exact, while a write from `multiprocessing.pool.ThreadPool` or from a process pool's callback was still lost. Now a thread that waits for the step on a queue or an event is not waited for, daemons that run the job's code and pools with tasks are, and each thread is waited for in vain only once. `test_a_thread_that_holds_a_round_may_outlast_it`, `test_a_round_waits_for_daemons_and_for_pools_of_processes`.

**Second fix.** That still left behind a daemon that needed more than 5 s, even while it wrote file after file. Nothing waited for a forked process, for a daemon's coroutines, or for the callbacks of a `multiprocessing` pool, and processes that wrote at once mixed their bytes on one socket.

Now every call of the `Round` begins the wait anew, and the last step waits again for those that were left to run. A thread or forked process that leads to the `Round` and to the name `write` or `save` gets a minute (`_reach.py`), and a thread that is inside `write` as long as it needs, [unless it hangs](waiting-hides-a-hang.md). The worker is told of the wait, and no longer counts it towards `--hang-timeout`. Forked processes share the lock and the record of mistakes with the step, so each call that is made is carried out or raises, and one that raises fails the job, unless the rank has by then finished its last step or died. `test_a_round_waits_for_a_write_that_is_still_to_come`, `test_the_last_step_waits_again_for_a_daemon_that_was_left_to_run`, `test_a_daemon_is_waited_for_while_it_makes_a_file`, `test_waiting_for_a_daemon_is_not_taken_for_a_hang`, `test_forked_processes_write_in_turn_and_a_pool_of_them_is_not_waited_for`, `test_a_forked_process_that_writes_after_its_step_fails_the_job`.

A thread that an earlier round had left to run was not waited for even inside `write`, so its file came too late. `test_a_thread_that_was_left_to_run_is_waited_for_while_it_makes_a_file`.

**Tries that failed.** An analyser of bytecode decided whether a write was still to come outside any loop, and waited for such a write without a limit. It saved a daemon that slept once for longer than a minute, but not one that slept in a loop. No user could predict it, it depended on one version's opcodes, and where it missed a write it left behind threads that the first fix had waited for. It was taken out.

**Open.** A daemon or the child of a bare `os.fork` is still left to run once its time has passed. Other threads and processes are [waited for](waiting-thread-loses-its-own-file.md), or [their step runs again](thread-of-an-earlier-step-is-dropped.md). If the job commits, or the worker dies, before it writes, the file is missing with status 0. `write-from-a-thread-left-to-run.py` in `test/known` shows it.

No rule can close this. `while True: sleep(1); if waiting: r.write(waiting.pop())` belongs to an exact job if nothing more is ever put in `waiting`, and to one that lacks a file if something is, an hour later. Until then the two are the same. To wait or to fail would end the first, and to commit loses the second's file. Python itself ends such a daemon at its exit.

**Closed.** [A step is now a process](../a-python-step-is-a-process.md). No thread outlives it, and one that may have work left fails the job at once. The waits, searches and tests described above are gone, and `python/tests/test_steps.py` holds the new rule.
