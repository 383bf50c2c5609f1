# The submitter answered for a launcher's nodes

A finished Python job was reported with status 0 though its nodes' variable had changed, if the command was interrupted. Over its quota, an unchanged one was refused.

**Found by.** An independent test of the fixes to users' programs.

**Cause.** With no coordinator, the submitter compares a finished job by itself. It took a launcher's workers for its own machine's.

**Fix.** Under a launcher it gets no answer, and says that it cannot tell, as it does for lab hosts. My first try did that over the quota too, but a coordinator follows there and can ask, so that check now leaves the nodes out.

**Cost.** An interrupted command exits with 1 even if nothing has changed.

**Test.** `test_the_submitter_does_not_answer_for_a_node` and `test_a_finished_job_with_a_node_s_variable_is_reported_over_its_quota`.

**Since then.** [The caller names the run](../the-caller-names-the-run.md), so no other run's command resumes or reports the job. The checks and tests above that compared its surroundings are gone. What changes within one run is [the program's to keep fixed](../../docs/programs.md#what-a-program-must-see-to-itself).
