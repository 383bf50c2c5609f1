# The command waited for as long as a process lived that a step had detached

**How it showed.** An independent review started a process in a group of its own. The job committed, and the command printed nothing and ignored Ctrl-C.

**Cause.** The process had inherited the lab's standard error, and the command waited for that pipe to close. A process that a `Plan` starts could do the same.

**Fix.** The pipe is read for one second more once the lab's supervisor, or a service, has ended.

**Test.** `test_the_command_does_not_wait_for_a_process_that_a_step_detaches`.

**Cost.** That second, if there is such a process. [Whether it is ended](process-outlives-its-step.md) is another matter.
