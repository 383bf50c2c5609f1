# A finished job's command needs its scheduler

When no node could be had, the command of a finished Python job under `--launcher` failed without saying that its output was there.

**Found by** an independent test of the operator's tools. `08eb69c1` reported the job at once, even after the nodes' libraries had changed.

**Cause.** Only a node can say whether the libraries are still the job's. No answer was an ordinary error, and a full queue ran into the general timeout.

**Fix.** The command now says that the job has run to its end, and that it cannot tell whether the output is current. It waits for three quarters of `--round-timeout`.

**Left open.** Its status is still 1, and its `--report` says that it failed. A job whose nodes were upgraded looks just the same from here, so status 0 would pass an old answer for a new one. `lockstep status` needs no node.
`test_gap_a_finished_job_is_reported_while_no_node_answers` shows it.

**Test.** `test_a_finished_job_s_command_says_that_it_cannot_tell_while_no_node_answers`.

**Weighed since, and not built.** The submitter's machine could answer if it has exactly the libraries and variables that the job had. But it also has those if only the nodes have changed, as when the launcher's script
begins to set a variable. An independent test had already got an old answer with status 0 in just that way, when the submitter answered by mistake. Comparing the launcher's line too would miss an edit of its script.

**Since then.** [The caller names the run](../the-caller-names-the-run.md), so no other run's command resumes or reports the job. The checks and tests above that compared its surroundings are gone. What changes within one run is [the program's to keep fixed](../../docs/programs.md#what-a-program-must-see-to-itself).
