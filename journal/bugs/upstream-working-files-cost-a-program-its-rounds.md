# Another job's working files cost a program its rounds

A Python program that read a finished output failed, and could not be resumed, after a killed `verify` or a failed `--overwrite` there.

**Found by.** An independent test of users' programs.

**Cause.** A declared input has hidden files too, since a step may open them. That took in `_lockstep/` and `_verify-*/`. 08eb69c1 has it too.

**Fix.** The listing leaves out Lockstep's own working files, and the times of their folders. Other hidden files still count, and so does a working folder that is itself declared.

**Cost.** None. A working folder that appears in a local input still has that round run again.

**Test.** `test_the_working_files_in_another_job_s_output_are_no_input`.
