# A job outlived its Python script

When a scheduler terminated a script, its job ran on unseen, and replaced the earlier output.

**Found by** an independent review of the Python client.

**Cause.** The command runs in a session of its own, so that it does not get Ctrl-C twice. The client stopped it only on an exception, and SIGTERM and SIGKILL raise none.

**Fix.** The client holds one end of a pipe, and the command stops its job as on Ctrl-C when that closes. A handler in Python was not chosen, since it misses SIGKILL and a library should install none. A parent's death signal exists only on Linux, and follows the thread.

**Test.** `test_a_job_stops_when_its_script_is_ended` in `python/tests/test_join.py`.

**Limit.** A process that the script forks during the call, without an exec, holds the pipe too. The job then stops when both have ended.
