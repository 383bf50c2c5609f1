# Some of Python's surroundings are not compared

A Python job gives an old or mixed answer with status 0 if its nodes' Pythons differ, a system's C library changes, or a plugin is added that it finds by `entry_points()` with no group.

**Found by.** These were left by [the record of what steps use](../what-steps-really-use.md).

**How it showed.** A program that counts plugins kept its 1 after a second was installed. The other two were shown with stand-ins: Pythons that give different versions, and a link that is turned to another of the system's libraries.

**Cause.** Ranks do not report their version of Python. The record leaves out C libraries in `/lib` and `/usr/lib`, and sees a group only as an argument of `entry_points`.

**Fix.** All three now go through the record, like any library.

- Each rank reports `sys.version`.
- `entry_points()` with no group counts every file that registers something other than a command. So nodes may still differ in their tools.
- A library in `/usr/lib` counts unless it is on a list of the platform's: runtimes, compression, logins, the network and drivers. A path that is given to ctypes counts as it is spelt.

**A wrong guess.** The test of the turned link still failed after that. The cache of hashes knew a file by its name and change time, and the two libraries came from one image. It now has the size too.

**Cost.** A job fails on nodes that differ in their build of Python, or in a system's library that a step loads, such as BLAS.

**Left open.** The platform's libraries are left out on purpose, though a new `libm` can change a last digit. Counting them would fail jobs during every rolling security update.
`basic-library-gets-the-old-answer.py` in `test/known` shows it, by mounting another zlib over the system's.

**Tests.** `test_a_job_fails_if_its_nodes_have_different_pythons`, `test_the_system_s_c_libraries_are_a_part_of_the_job` and `test_a_new_plugin_makes_another_job_if_its_group_is_selected_later`.

**Since then.** [The caller names the run](../the-caller-names-the-run.md), so no other run's command resumes or reports the job. The checks and tests above that compared its surroundings are gone. What changes within one run is [the program's to keep fixed](../../docs/programs.md#what-a-program-must-see-to-itself).
