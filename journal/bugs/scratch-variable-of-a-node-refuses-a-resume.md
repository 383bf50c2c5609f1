# A node's scratch directory or name refused a resume

A Python job could not be resumed if a step had looked up `SCRATCHDIR` or `NODE_NAME`, and all its workers had had one value.

**Found by.** An independent test of the fixes to users' programs.

**Cause.** A variable that all workers share counts as a setting. Nothing in its value shows that it is the allocation's. No release had this.

**Fix.** Such names, and HTCondor's and Kubernetes', are now among those that describe a machine. A site's own name for one still refuses the resume. Comparing no variable of workers would bring an old answer back, which is worse.

**Cost.** None.

**Test.** `test_a_node_s_name_and_scratch_directory_are_no_settings`.

**Since then.** [The caller names the run](../the-caller-names-the-run.md), so no other run's command resumes or reports the job. The checks and tests above that compared its surroundings are gone. What changes within one run is [the program's to keep fixed](../../docs/programs.md#what-a-program-must-see-to-itself).
