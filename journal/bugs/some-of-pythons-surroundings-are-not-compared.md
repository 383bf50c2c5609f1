# Some of Python's surroundings are not compared

A Python job gives an old or mixed answer with status 0 if its nodes' Pythons differ, a system's C library changes, or a plugin is added that it finds by `entry_points()` with no group.

**Found by.** These were left by [the record of what steps use](../what-steps-really-use.md).

**How it showed.** A program that counts plugins kept its 1 after a second was installed. The other two were shown with stand-ins: Pythons that give different versions, and a link that is turned to another of the system's libraries.

**Cause.** Ranks do not report their version of Python. The record leaves out C libraries in `/lib` and `/usr/lib`, and sees a group only as an argument of `entry_points`.

**Open.** No fix has been tried yet. Counting all entry points, or all of the system's libraries, would take a line each. But right jobs would then fail on nodes that differ in an unrelated tool or a security update.

**Tests.** `test_gap_a_job_fails_if_its_nodes_have_different_pythons`, `test_gap_the_system_s_c_libraries_are_a_part_of_the_job` and `test_gap_a_new_plugin_makes_another_job_if_its_group_is_selected_later`.
