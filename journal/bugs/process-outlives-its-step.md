# A process that a Python step had started in a group of its own outlived the job

**How it showed.** `timeout 1000 sleep 1000`, started by a step, was still running after its job. Who found it was not recorded.

**Cause.** A worker ended its Python by killing the process group, and `timeout` and `setsid` leave that. The lab kills all descendants of a worker, but finds them by their parents. So such a process survived whenever the worker had ended its Python first, as in a redo, or had exited because it was evicted.

**Fix.** The worker lists the descendants of its Python before it kills it, and kills them too. It kills none if its Python has been waited for, since that number may be another process's by then. An evicted worker kills its own before it exits.

**Test.** `test_a_process_in_a_group_of_its_own_ends_with_its_step_s_python`, and `TestNothingIsKilledUnderTheNumberOfAPythonThatHasBeenWaitedFor` in `internal/python`.

**Open.** A process that has left the group still survives if its parent has ended first: when Python crashes, when the command is killed with SIGKILL, or when it has detached itself with a second fork. Nothing then links it to the job. That would take a process for each worker that adopts orphans and outlives a SIGKILL of the others, or a PID namespace, which a plain lab and Lambda do not have. Neither was tried. `orphan-outlives-its-job.py` in `test/known` shows it.

**Closed.** [A step is now a process](../a-python-step-is-a-process.md), whose parent adopts orphans and kills them after each step, also when the step has crashed or the worker was killed. `test_no_process_outlives_its_step` and `test_no_orphan_outlives_a_command_that_is_killed` hold it. One that has left the group still survives if that parent is itself killed first, from outside.

**That too is closed.** Every step now carries [the mark that was made for Lambda](lambda-lets-a-steps-tool-outlive-it.md). A worker whose Python has died of a signal kills all processes that have it, which costs the start of one more Python. `test_no_process_outlives_a_step_whose_parent_is_killed` shows it.
