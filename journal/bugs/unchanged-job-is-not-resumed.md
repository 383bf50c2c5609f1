# An unchanged job was not resumed

A failed Python job was refused after a credential was renewed, or when a variable changed that only shared its name with a column.

**Found by** an independent test of the fixes. `08eb69c1` resumed these jobs.

**Cause.** The list of credentials lacked names such as `AZURE_CLIENT_SECRET` and `MINIO_SECRET_KEY`. And every string of the source counted as a variable's name, such as a column `JOB_ID`, which Grid Engine sets anew for each submission.

**Fix.** The list is longer, and has Grid Engine's names when that scheduler runs the command. Strings count only once a step has copied the environment, run a command or used ctypes.

**Rejected.** Leaving out every `*_KEY` or `*SECRET*` would give the old answer for a new `SORT_KEY`, or for a new secret that hashes patients' names.

**Left open.** A renewed credential with an unusual name is still refused, since nothing else tells it from a setting: `test_gap_a_job_resumes_with_a_new_credential_of_an_unusual_name`.

**Tests.** `test_a_job_resumes_with_a_new_credential_or_in_a_new_session_of_grid_engine`, `test_a_string_is_no_variable_if_steps_cannot_have_read_one_unseen`.

**Why that cannot be fixed.** One step reads `LAB_LOGIN` and sends it to a server. Another reads it and salts a hash. Lockstep sees the same look-up in both, and resuming the second with a new value would mix two answers.

**Since then.** [The caller names the run](../the-caller-names-the-run.md), so no other run's command resumes or reports the job. The checks and tests above that compared its surroundings are gone. What changes within one run is [the program's to keep fixed](../../docs/programs.md#what-a-program-must-see-to-itself).
