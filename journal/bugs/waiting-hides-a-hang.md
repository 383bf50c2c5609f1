# A Python thread that was stuck in `r.write` was never found to hang

**How it showed.** An independent review gave `r.write`, in a thread, a table whose data never came. Only `--round-timeout` ended the job. At 80a9933, `--hang-timeout` had done so.

**Cause.** A round [waits without a limit](write-from-a-late-thread-is-lost.md) for a thread that is making a file, and at every look it told the worker that it was waiting, which begins `--hang-timeout` anew. The last step did the same whenever one thread took over from another.

**Fix.** The worker is told of a wait only until `r` has not been called for three times `--hang-timeout`. After that, as in a step, only computing shows that it does not hang.

**Test.** `test_a_thread_that_hangs_while_it_makes_a_file_is_found_to_hang`.

**Review.** So that its own looks at the threads would not pass for computing, the step paused between them for a tenth of the time that it had waited. After ten times `--hang-timeout`, a thread that ended early in a pause left a process that computed nothing for too long, and it was taken to hang. Now a pause lasts half a second at most, and the time of the looks is not counted. `test_a_long_wait_for_a_thread_that_computes_is_not_taken_for_a_hang`.

**Cost.** Once `r` has not been called for three times `--hang-timeout`, a thread that then computes nothing inside `write` for `--hang-timeout` is taken to hang. Its file is not lost without a word: the worker is replaced.

**Closed.** [A step is now a process](../a-python-step-is-a-process.md). No thread outlives it, and one that may have work left fails the job at once. The waits, searches and tests described above are gone, and `python/tests/test_steps.py` holds the new rule.
