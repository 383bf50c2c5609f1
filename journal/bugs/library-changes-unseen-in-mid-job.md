# A library changed unseen in mid-job

A Python job committed rounds of two versions of a library, if a new copy hid the old one, or if a file with hard links was edited and put back within a round.

**Found by.** It was among the limits in [the first design](../what-makes-the-same-job.md#what-remains). A review of the known bugs showed it on the real command.

**Cause.** The coordinator watched the places that the names had led to at the start. For a file with several names it went by the time of modification, which had been put back.

**Fix.** [After each step](../what-steps-really-use.md) Python says where each name leads now, so a copy that hides another is another version, and fails the job.
It also notes a file's inode, size and time as it runs it. If those are others after the step, the round is run again.

**Cost.** An audit hook in every step, and two `stat` calls for each module that it imports.

**Test.** `test_a_job_fails_if_a_library_is_hidden_by_another_as_it_runs` and `test_a_round_is_run_again_if_it_loaded_a_library_that_was_only_there_for_a_while`.
