# From Python, `verify` passed a wrong output in a process that ignores SIGCHLD

**How it showed.** An independent review ignored that signal, as daemons do. The command said that the output was wrong, and `lockstep.verify` returned as if it were right.

**Cause.** The kernel then keeps no exit status, and Python's `Popen` gives 0 in its place. The same goes for a process that reaps its children elsewhere. `verify` and `dry_run` went by the status alone.

**Fix.** Every call asks for a report, which agrees with the exit status, and a status of 0 counts only as the report has it. Without a report, the command must have printed its answer.

**Test.** `test_a_wrong_output_does_not_pass_where_exit_statuses_are_lost` in python/tests.

**Cost.** `verify` and `dry_run` now ignore `LOCKSTEP_REPORT`, as `join` and `run` do. `report=` names the file.
