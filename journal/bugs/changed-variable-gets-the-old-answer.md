# A changed variable got the old answer

A Python program that takes a setting from the environment was reported as finished, or resumed into a mixture, when its command was repeated with another value.

**Found by.** It was among the limits in [the first design](../what-makes-the-same-job.md#what-remains). A review of the known bugs showed it on the real command.

**Cause.** Steps got the whole environment, and none of it was a part of the job.

**Fix.** Steps [report the names that they look up](../what-steps-really-use.md#variables). The log keeps a salted, stretched digest of each value, and a command with another is refused by the variable's name.

**Cost.** 600,000 rounds of PBKDF2 for each such variable that is set, once in a run.

**Workers' own variables.** At first only the command's environment was compared, since workers' values differ in right jobs too, as a task's number does. Now each worker reports its digests. A variable that has had one value in all workers is a setting, and a later command asks a node for it. Each worker pays the slow hash once for each such variable that is set.

**Left open.** A variable in which workers have differed is never compared, even if somebody changed it while the job ran. A Lambda function's are not compared, since no worker can be asked there. In a job of one worker, a task's number with an unusual name passes for a setting. [Go shows no look-up at all](../what-steps-really-use.md#go).
`test_gap_a_variable_in_which_workers_differ_is_a_part_of_the_job` and `test_gap_a_function_s_variable_is_a_part_of_the_job` show the first two.

**Tests.** `test_a_variable_that_a_program_uses_is_a_part_of_its_job`, `test_a_job_resumes_from_another_shell_but_not_with_another_setting`, `test_a_variable_that_only_workers_have_is_a_part_of_the_job` and `test_a_variable_in_which_workers_differ_is_no_setting`.

**Since then.** [The caller names the run](../the-caller-names-the-run.md), so no other run's command resumes or reports the job. The checks and tests above that compared its surroundings are gone. What changes within one run is [the program's to keep fixed](../../docs/programs.md#what-a-program-must-see-to-itself).
