# A Python thread that waited to put into a queue, or for a signal, was dropped with status 0

**How it showed.** An independent review lost a worker whose producer was blocked on a full queue, and the job committed one of four rows. Another job committed without the row of a thread that waited for an event, which the handler of an alarm was to set.

**Cause.** Any wait inside a queue was taken for that of an idle consumer, for which [the job does not go back](thread-of-an-earlier-step-is-dropped.md). And only another thread was thought able to wake one that waits.

**Fix.** Only a wait in `get` is between two tasks. The job's end waits for a waiting thread also while an alarm is set, or the program handles a signal that is no request to stop.

**Test.** `test_a_step_runs_again_if_a_producer_that_it_left_waiting_for_a_queue_is_lost`, `test_the_last_step_waits_for_all_that_python_waits_for_at_its_exit`.

**Cost.** A job goes back to the step that left such a producer. One that has an idle consumer that is no daemon, and such an alarm or handler, fails at its end and names the thread.

**Review.** A handler that was a `partial` or an object went unseen, and an alarm with no handler failed a job although it can wake nobody. Both are fixed: `test_the_last_step_waits_for_a_thread_that_any_kind_of_handler_would_wake`, `test_what_is_idle_or_a_library_s_daemon_keeps_a_job_neither_from_recovering_nor_from_ending`. A later review found that a `partial` of an object, a handler inside a library's decorator, a class and a queue's own `put` still went unseen. The first of those tests now has them too.

**Open.** A thread that only the handler of SIGINT, SIGTERM, SIGHUP or SIGQUIT would wake is still let go, and so is one that a library's handler or a thread that `threading` does not know would wake. To wait for those would fail every job with an idle consumer, since nothing shows that no thread in C will call back. `thread-that-a-request-to-stop-would-wake.py` in `test/known` shows it.

No rule can close this. Of two runs of one program, with a thread that waits for such a handler, one is sent SIGTERM an hour after its last step and the other never. Until then they are the same. To commit loses the first's work, and to wait or to fail ends the second, which is exact.

**Tries that failed.** We counted the handlers of those four signals like any other. A thread whose signal came after 3 s then made its file. But a job that had done all of its work, and had such a thread only to print a last line if it was stopped, failed after `--hang-timeout`.

**Closed.** [A step is now a process](../a-python-step-is-a-process.md). No thread outlives it, and one that may have work left fails the job at once. The waits, searches and tests described above are gone, and `python/tests/test_steps.py` holds the new rule.
