# Some changed variables still got the old answer

A Python job was reported as finished after a change of `TZ`, or of a variable that it found in a copy of the environment by a prefix or in lower case.

**Found by** an independent test of the fixes. `08eb69c1` has it too.

**Cause.** C reads `TZ` without telling Python. For copies, the program's strings matched only whole names in the same case, or prefixes that end in `_`.

**Fix.** `TZ` always counts. Once a step may have read variables unseen, any string of three characters or more counts as a prefix, and a class's fields count as names. Case is ignored if the program changes the case of text or uses `BaseSettings`.

**Rejected.** Names of a subclass of `str` could record how they are compared, but programs would see that type, as when they serialize it.

**A regression, narrowed.** Every job was then refused under another `TZ`. Now that counts only if a step may use local time: if the program's text has a name such as `localtime`, `now` or `timestamp`, or it runs a command, or imports a library other than pyarrow, pandas and numpy. C converts times without telling Python, so such a job is still refused even if it needs no zone.

**A library's copy.** When a library's file goes through the whole environment, the names in capitals among that file's strings count as looked up. [Comparing the whole copy](../what-steps-really-use.md#variables) would keep jobs from resuming in another shell.

**Left open.** A name that a library reads from C, or spells in another file than makes the copy, is missed: `test_gap_a_variable_that_only_a_library_reads_from_c_is_a_part_of_the_job`. `getenv` makes no system call, so only a preloaded C library could see it, and Lockstep has no C.

**Tests.** `test_a_variable_counts_though_the_program_does_not_spell_its_name`, `test_a_variable_that_only_a_library_finds_in_a_copy_is_a_part_of_the_job`, `test_a_job_that_uses_no_local_time_resumes_in_another_zone` and `test_the_zone_counts_if_a_library_may_use_it`.

**Since then.** [The caller names the run](../the-caller-names-the-run.md), so no other run's command resumes or reports the job. The checks and tests above that compared its surroundings are gone. What changes within one run is [the program's to keep fixed](../../docs/programs.md#what-a-program-must-see-to-itself).
