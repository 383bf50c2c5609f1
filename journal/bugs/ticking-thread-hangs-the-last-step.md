# A Python thread that ticked for ever hung the last step of a job that had been exact

**How it showed.** An independent review started a thread that was no daemon, held `r` and only slept in a loop. The job never committed.

**Cause.** [The fix for late writes](write-from-a-late-thread-is-lost.md) made the last step wait for every such thread, since it might still write.

**Fix.** A thread is let go if its own code shows that it can only wait, print and log, in a loop that it cannot end (`_ticks.py`). Unlike the tries below, this lists what is harmless, and says no to every other statement and call.

**Test.** `test_a_thread_that_ticks_for_ever_does_not_hold_up_the_commit`, `test_a_loop_that_can_end_or_do_more_than_wait_print_and_log_is_not_taken_for_ticking`.

**Review.** That also let go of a thread that had not reached its loop, or whose loop had been told to end. Python waits for both, and a last line for a log file was lost with status 0. Now the thread must be in its loop, and the loop's flag or event must say to go on. `test_a_thread_does_not_tick_before_its_loop_or_once_it_was_told_to_stop`.

**Cost.** Only calls are judged. Log handlers, operators and the properties of objects that have no plain name are trusted to do no work.

**Tries that failed.** Each let go of a thread that seemed to have nothing left to do, and each lost a file with status 0.

- [An analyser of bytecode](write-from-a-late-thread-is-lost.md) guessed whether a write was still to come.
- Following the threads' variables to the name `write` missed what a running function holds in the middle of a statement, such as the list in `for task in batches.get()`.
- Reading the program's text showed whether it could call `r.write` late, but [a thread can make a file without `r`](waiting-thread-loses-its-own-file.md). That was taken out.

**Open.** Until it does something, any other thread that ticks is the same as one that waits for an hour and then makes a file. Python itself never exits while either lives. So the job fails once nothing has computed for `--hang-timeout`, and names the thread. If the thread computes, the job says for which it waits, and fails at `--round-timeout`. `polling-writer-holds-the-last-step.py` in `test/known` shows it.

A thread that writes for ever holds its round until `--round-timeout`, even as a daemon, which 80a9933 left behind after 5 s. It cannot be told from one that has more files to write, and to end that one would lose them with status 0. `endless-writer-holds-its-round.py` shows it. In a step that goes on the same holds for any call of `r`, since the next one would fail the job. A daemon that only saves or loads no longer holds the last step: `test_a_thread_that_ticks_for_ever_does_not_hold_up_the_commit`.

**Closed.** [A step is now a process](../a-python-step-is-a-process.md). No thread outlives it, and one that may have work left fails the job at once. The waits, searches and tests described above are gone, and `python/tests/test_steps.py` holds the new rule.
