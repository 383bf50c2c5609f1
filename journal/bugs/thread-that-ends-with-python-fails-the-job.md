# A Python job that had been exact failed at its end for a thread that had nothing left to do

**How it showed.** An independent review ran programs with a thread that was no daemon: one that ends with `threading.main_thread()`, an idle consumer beside `logging`'s `QueueListener`, and a heartbeat that prints the time. Each failed after its last step, and again at every resume.

**Cause.** [The job's end waits](waiting-thread-loses-its-own-file.md) as Python's exit does, but the main thread never ended. A library's daemon counted as able to wake the consumer even while it waited for a task itself. And most clocks were not among [the calls that only tick](ticking-thread-hangs-the-last-step.md).

**Fix.** Once a rank knows that no step will follow, and has something to wait for, it marks the main thread as ended. Rank 0 knows when its step returns, and the others in the round that only waits. A library's thread in a queue's `get` wakes nobody. The clocks are listed.

**Test.** `test_the_main_thread_ends_for_those_that_watch_it_after_the_last_step_and_no_sooner`, `test_what_is_idle_or_a_library_s_daemon_keeps_a_job_neither_from_recovering_nor_from_ending`, `test_a_thread_that_ticks_for_ever_does_not_hold_up_the_commit`.

**Cost.** Python has no public way to end the main thread, so this uses the private fields of `threading`, and was tried on 3.11, 3.12 and 3.13. Without them the job fails as before. A thread that watches the main one is waited for like any other in the step that starts it, for half of `--hang-timeout`.

**Review.** Rank 0 ended its main thread at once, so a writer that stops with it was cut off there alone: 11 rows of 15, with status 0. It now ends only once `r` has not been called for a quarter of `--hang-timeout`. A thread that is silent for longer is still stopped, as Python would stop it. `test_the_main_thread_does_not_end_while_a_thread_is_writing`.

**Open.** An idle consumer still fails the job beside a daemon that polls or sleeps, such as those of a `multiprocessing.Pool`. That daemon may yet run a callback that gives it a task, so to let it go could lose work with status 0. `idle-consumer-beside-a-pool.py` in `test/known` shows it.

**Closed.** [A step is now a process](../a-python-step-is-a-process.md). No thread outlives it, and one that may have work left fails the job at once. The waits, searches and tests described above are gone, and `python/tests/test_steps.py` holds the new rule.
