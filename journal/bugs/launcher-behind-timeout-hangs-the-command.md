# Behind `timeout`, a launcher's queued command outlives the job, and can keep `lockstep` from ending

A launcher's command behind `timeout` got no signal when its job ended.

**Found by.** An independent test of the real command.

**How it showed.** With `--launcher 'timeout 1h srun ...'`, a queued command stayed after the job. With `exec` before it, `lockstep` still ran 30 s after `_SUCCESS`.

**Cause.** `timeout` makes a process group of its own. The launcher signals only its guard's group, and then waits without a limit.

**Fix.** When a group ends, the command and its descendants that have left it get the same signals, by pidfd.

**Limit.** If the submitter gets SIGKILL or SIGHUP, only the guard is left, and it signals its group alone. The queued command then ends at its own `timeout`. The guard is a shell script, which could find descendants only by their numbers, and those may be a stranger's by then.
`queued-command-outlives-a-killed-submitter.py` in `test/known` shows it.

**Test.** `TestACommandThatHasLeftItsGroupIsEndedToo` in internal/lab/launcher.
