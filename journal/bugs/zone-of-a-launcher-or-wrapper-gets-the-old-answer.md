# A launcher's zone was no part of the job

A Python job was reported as finished after `TZ`, or a variable that a step's command reads, was changed in its launcher or added to the script that starts Python.

**Found by.** An independent test of the newest fixes.

**Cause.** Of the variables that count without a look-up, a worker recorded only those in which its Python differed from itself. 08eb69c1 missed all variables.

**Fix.** A worker records `TZ` if the program may use local time, set or not. If steps may read variables unseen, it does the same for the names that the program spells in capitals.

**Not chosen.** Recording all that a prefix in the program matches would take in what a launcher says of its session, and refuse unchanged jobs. So a name in lower case, or one that is put together, still counts without a look-up only if the command or the script had set it.

**Cost.** Plans have those names, and each that is set costs a worker one slow hash.

**Tests.** `test_a_launcher_s_variable_counts_without_a_look_up`, `test_a_variable_that_is_added_to_a_script_counts_without_a_look_up`.
`test_gap_a_launcher_s_variable_counts_however_a_command_spells_it` shows what is left.

**Since then.** [The caller names the run](../the-caller-names-the-run.md), so no other run's command resumes or reports the job. The checks and tests above that compared its surroundings are gone. What changes within one run is [the program's to keep fixed](../../docs/programs.md#what-a-program-must-see-to-itself).
