# A module that was edited in the first round was never recorded

An edit during round 1, of a module in a folder that the program computes, gave rounds of both versions with status 0, and hid all later edits too.

**Found by** an independent test of the fixes. `08eb69c1` has it too.

**Cause.** Every file outside the libraries that was younger than the job was taken for code that a step had generated.

**First fix.** Steps recorded whether they could have generated Python code, by writing such a file or running a command. If none could have, a young file was a library like any other.
That left every program that runs a command open to two edits: the first got the round run again, and in that attempt the file was young. Nothing in a file says whether a step's command or a person wrote it.

**Fix.** Age no longer matters. Every loaded file is hashed, unless it lies in a directory or a file that the step made with `tempfile`, whose audit events give the exact path. Nobody else knows that name.

**Rejected.** Exempting all of `TMPDIR` would exempt people's own code in `/tmp`. A private `TMPDIR` for each worker would be left behind whenever one is killed.

**Cost.** A step that generates other code in each round under a fixed name now fails its job, with a message that names the file and `tempfile.mkdtemp`.

**Tests.** `test_no_job_mixes_the_versions_of_a_module_that_is_edited_as_it_runs` and `test_code_that_a_step_generates_with_tempfile_is_no_library`.
