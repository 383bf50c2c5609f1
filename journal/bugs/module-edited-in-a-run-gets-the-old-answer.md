# A module that was edited in the first round was never recorded

An edit during round 1, of a module in a folder that the program computes, gave rounds of both versions with status 0, and hid all later edits too.

**Found by** an independent test of the fixes. `08eb69c1` has it too.

**Cause.** Every file outside the libraries that was younger than the job was taken for code that a step had generated.

**Fix.** Steps now record whether they could have generated Python code, by writing such a file or running a command. If no rank could have, a young file is a library like any other. The plan decides that, since one rank may write what another loads.

**If steps do run commands,** a file is judged by its age when it was loaded. One that was older than the job then is a library, so its edit gets the round run again.

**Open.** A file that is younger than the job when it is first loaded, as in that second attempt, still passes for generated code. So it takes two edits to get an old or mixed answer: `test_gap_a_second_edit_is_noticed_though_a_step_runs_a_command`. Nothing in a file says whether a step's command or a person wrote it.

**Tests.** `test_a_module_that_is_edited_in_the_first_round_is_a_part_of_the_job` and `test_an_edit_in_the_first_round_is_noticed_though_a_step_runs_a_command`.
