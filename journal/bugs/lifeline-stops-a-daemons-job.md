# The lifeline stopped a daemon's job

In a script that had closed its standard streams, every call failed as interrupted.

**Found by** an independent test of [the fix that added the lifeline](job-outlives-a-terminated-python.md).

**Cause.** The pipe got descriptor 2, which in the command is its standard error.

**Fix.** Its end gets a number from 3 on.

**Test.** `test_a_script_with_no_standard_streams_can_join` in `python/tests/test_frames_as_files.py`.
