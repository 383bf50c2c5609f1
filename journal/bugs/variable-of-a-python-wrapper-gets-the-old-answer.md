# A variable of the script that starts Python got the old answer

If `LOCKSTEP_PYTHON` was a script that exports a variable, a job was reported as finished after that variable had changed.

**Found by.** An independent test of users' programs.

**Cause.** A worker hashed its own environment, and not its Python's.

**Fix.** Python tells its worker the environment that it was started with, and so does the Python that answers a later command. Only hashes leave the worker. The script's variables that a step may read unseen, as in a shell command, count too, and so does its `TZ`.

**A trap.** A script may set a variable anew at each start, as with `mktemp`. A job of one worker would then never resume. So if Python has another value than Go, a second Python is started, and what differs between the two is not compared.

**Cost.** That start, and a few kilobytes from Python to its worker in each round.

**Tests.** `test_a_variable_of_the_script_that_starts_python_is_a_part_of_the_job`, `test_what_that_script_sets_anew_at_each_start_is_no_setting`.

**Since then.** [The caller names the run](../the-caller-names-the-run.md), so no other run's command resumes or reports the job. The checks and tests above that compared its surroundings are gone. What changes within one run is [the program's to keep fixed](../../docs/programs.md#what-a-program-must-see-to-itself).
