# Some changed variables still got the old answer

A Python job was reported as finished after a change of `TZ`, or of a variable that it found in a copy of the environment by a prefix or in lower case.

**Found by** an independent test of the fixes. `08eb69c1` has it too.

**Cause.** C reads `TZ` without telling Python. For copies, the program's strings matched only whole names in the same case, or prefixes that end in `_`.

**Fix.** `TZ` always counts. Once a step may have read variables unseen, any string of three characters or more counts as a prefix, and a class's fields count as names. Case is ignored if the program changes the case of text or uses `BaseSettings`.

**Rejected.** Names of a subclass of `str` could record how they are compared, but programs would see that type, as when they serialize it.

**Cost.** A job is refused under another `TZ` even if it uses no local time.

**Open.** A name that only a library spells, and finds in a copy or from C, is missed: `test_gap_a_variable_that_only_a_library_finds_in_a_copy_is_a_part_of_the_job`. [Comparing the whole copy](../what-steps-really-use.md#variables) would keep jobs from resuming in another shell.

**Test.** `test_a_variable_counts_though_the_program_does_not_spell_its_name`.
