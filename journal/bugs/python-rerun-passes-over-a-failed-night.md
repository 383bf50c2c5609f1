# A finished Python job's command passed over a failed night

A Python program's command reported last night's result, though a job had since failed in a table that it declares.

**Found by** an independent test of the operator's tools. No release had the bug.

**Cause.** Working files are left out of a declared input's listing, and a failed job leaves nothing else. [The check for joins](rerun-passes-over-an-unfinished-night.md) was made for a program only as it was planned.

**Fix.** A command that finds its job in the location inspects the declared tables as a new job would, and is refused for a broken output in one.

**Cost.** A Python job that is resumed or reported reads its tables' footers. A new job reads nothing more.

**Test.** `test_a_finished_job_is_not_reported_once_its_table_has_an_unfinished_part`.

**Since then.** [The caller names the run](../the-caller-names-the-run.md), so no other run's command resumes or reports the job. The checks and tests above that compared its surroundings are gone. What changes within one run is [the program's to keep fixed](../../docs/programs.md#what-a-program-must-see-to-itself).
