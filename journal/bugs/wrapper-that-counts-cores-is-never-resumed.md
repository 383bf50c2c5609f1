# A script that counted cores made every command another job

An unchanged Python job was refused if its `LOCKSTEP_PYTHON` script made a variable from `nproc` or `$PWD`.

**Found by.** An independent test of the newest fixes.

**Cause.** [The Python that answers a later command](variable-of-a-python-wrapper-gets-the-old-answer.md) was started without the `OMP_NUM_THREADS` of a step's, which `nproc` obeys, and in another directory. 08eb69c1 resumes the job.

**Fix.** Both get their defaults from one function. The question has the steps' directory and the last worker's number of threads.

**Not chosen.** Ignoring whatever depends on those two would miss a change in `OPTIONS="-j $(nproc) --genome hg19"`.

**Cost.** Two more fields in the question.

**Tests.** `test_a_script_may_make_a_variable_of_the_number_of_threads`, `test_a_script_may_make_a_variable_of_the_steps_directory`.

**Since then.** [The caller names the run](../the-caller-names-the-run.md), so no other run's command resumes or reports the job. The checks and tests above that compared its surroundings are gone. What changes within one run is [the program's to keep fixed](../../docs/programs.md#what-a-program-must-see-to-itself).
