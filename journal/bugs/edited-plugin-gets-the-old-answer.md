# An edited plugin got the old answer

After an upgrade of a plugin that a Python program loads by its entry point, the same command ended with status 0 over the old answer.

**Found by.** It was among the limits in [the first design](../what-makes-the-same-job.md#what-remains). A review of the known bugs showed it on the real command.

**Cause.** Libraries were found by searching the source for names, and a plugin's is in no source.

**Fix.** [Each round records what its steps loaded](../what-steps-really-use.md), and a later command asks the workers' machines about those names. The search of strings for computed names is gone.

**Tries that failed.** Modules alone missed a plugin that was newly installed. So a call of `entry_points(group=...)` is recorded too, and stands for the files that add to that group. A call with no group is not.

**Cost.** Each worker hashes the libraries that it loads, unless its user's cache has them.

**Test.** `test_an_edit_of_code_that_no_source_names_makes_another_job` and `test_a_lab_host_is_asked_about_a_plugin`.
