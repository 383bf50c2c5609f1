# A Python thread that was no daemon was ended before it made its file, with status 0

**How it showed.** An independent review had a thread wait longer than `--hang-timeout`, for a busy child or in a sleep, and then make a file without `r`. The job committed without it. 80a9933 had made the file, or failed.

**Cause.** To let go of [threads that only tick](ticking-thread-hangs-the-last-step.md), the last step guessed which had nothing left to do. Other work was dropped without any wait: that of a thread if nothing held `r`, of a `multiprocessing.Process` that named no write, of a thread that a daemon was about to wake, and of any rank whose step returned true when rank 0's ended the job.

**Fix.** The guesses are gone, with the code that read the program's text. A step that returns false waits for all that Python waits for at its exit, for as long as any of its processes computes, by the worker's measure. Each rank reports what is then still at work. If the job would end, the plan fails it and names the thread, and the round is not saved, so the job can be resumed with a longer `--hang-timeout`.

A call of `write` is counted from its first line, and a round cannot end while one is under way. Before, that was read from the threads' stacks, which did not show a forked process, nor a call that began after the last look.

**Test.** `test_the_last_step_waits_for_all_that_python_waits_for_at_its_exit`, `test_a_last_step_that_hangs_for_a_thread_names_it`, `test_rank_0_decides_whether_a_thread_has_outlived_the_last_step`, `test_a_round_waits_for_a_forked_process_while_it_makes_a_file`, `test_what_is_idle_or_a_library_s_daemon_keeps_a_job_neither_from_recovering_nor_from_ending`.

**Cost.** A job with a thread that is no daemon and never ends now fails, unless its code shows that it only ticks. A task that a step leaves to a thread no longer overlaps the next round, unless it takes over half of `--hang-timeout`.

**Review.** Only rank 0 knows that a step is the last. Another rank that returned false waited without an end for a thread that computed until the next step, and one that returned true failed the job for a thread that only needed more time. Now they wait as in any round, and if the job then ends with a thread at work, one more round waits for it and runs no step. `test_a_rank_that_returns_false_does_not_wait_for_a_thread_that_the_next_step_ends`, `test_a_job_ends_only_after_the_threads_of_ranks_that_could_not_know_of_its_end`. A thread that the last step stops but does not join may cost that round too, so the tests that count rounds join theirs.

**Open.** A rank that returns false while something holds `r` still waits at once, since a later round could not take that thread's rows. If rank 0 goes on, and the thread computes until the next step stops it, the round times out. `busy-thread-holds-a-rank-that-returned-false.py` in `test/known` shows it. To tell all ranks what rank 0 returned would add a collective to every round, which a late thread's own could overtake. That was not tried.

**Closed.** [A step is now a process](../a-python-step-is-a-process.md). No thread outlives it, and one that may have work left fails the job at once. The waits, searches and tests described above are gone, and `python/tests/test_steps.py` holds the new rule.
