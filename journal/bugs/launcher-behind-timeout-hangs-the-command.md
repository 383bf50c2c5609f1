# Behind `timeout`, a launcher's queued command outlives the job, and can keep `lockstep` from ending

A launcher's command behind `timeout` got no signal when its job ended.

**Found by.** An independent test of the real command.

**How it showed.** With `--launcher 'timeout 1h srun ...'`, a queued command stayed after the job. With `exec` before it, `lockstep` still ran 30 s after `_SUCCESS`.

**Cause.** `timeout` makes a process group of its own. The launcher signals only its guard's group, and then waits without a limit.

**Open.** No fix has been tried yet.

**Test.** [Its script](../../test/known/testdata/slow/launcher-behind-timeout-hangs-the-command.py) is expected to fail. `make known` runs it.
