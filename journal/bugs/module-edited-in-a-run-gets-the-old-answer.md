# A module that was edited in the first round was never recorded

An edit during round 1, of a module in a folder that the program computes, gave rounds of both versions with status 0, and hid all later edits too.

**Found by** an independent test of the fixes. `08eb69c1` has it too.

**Cause.** Every file outside the libraries that was younger than the job was taken for code that a step had generated.

**Fix.** Steps now record whether they could have generated Python code, by writing such a file or running a command. If no rank could have, a young file is a library like any other. The plan decides that, since one rank may write what another loads.

**Rejected.** Going by the file's age when it was loaded would only get the round run again. The second attempt would find a young file, and forget it.

**Open.** The edit is still missed if steps run a command or write Python files, or if the file is compiled code: `test_gap_an_edit_in_the_first_round_is_noticed_though_a_step_runs_a_command`. Python cannot see what a command writes.

**Test.** `test_a_module_that_is_edited_in_the_first_round_is_a_part_of_the_job`.
