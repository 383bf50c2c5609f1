# Behind `timeout`, a launcher's queued command outlives the job, and can keep `lockstep` from ending

A launcher's command behind `timeout` got no signal when its job ended.

**Found by.** An independent test of the real command.

**How it showed.** With `--launcher 'timeout 1h srun ...'`, a queued command stayed after the job. With `exec` before it, `lockstep` still ran 30 s after `_SUCCESS`.

**Cause.** `timeout` makes a process group of its own. The launcher signals only its guard's group, and then waits without a limit.

**Fix.** When a group ends, the command and its descendants that have left it get the same signals, by pidfd.

**Second fix.** If the submitter got SIGKILL or SIGHUP, only the guard was left, and it signalled its group alone. That was first left open: the guard is a shell script,
which knows processes only by their numbers, and those may be a stranger's by then. But a number with its start time is not. The guard is now told the command's pid, walks its descendants in
`/proc`, and compares the start time before each signal (`internal/lab/launcher/guard.sh`).

**Not chosen.** A guard in Go would have pidfds, and would cost a Go process for each worker. A session for each command would take the terminal from it, and no call signals a session.

**Cost.** None while the submitter lives. Without Linux's `/proc` the guard signals only its group, as before.

**Tests.** `TestACommandThatHasLeftItsGroupIsEndedToo` and `TestAGuardEndsSuchACommandIfTheSubmitterIsKilled` in internal/lab/launcher.
