# A standby ignores the variables of its flags, and `LOCKSTEP_WORKERS=auto` stops `verify` and `doctor`

A standby ignored `LOCKSTEP_OUT` and its like, and `verify` refused a file of settings that `join` took.

**Found by.** An independent review of the promises.

**How it showed.** The standby said "an empty URL names no store". `verify` could not parse `auto`.

**Cause.** The coordinator parses its own flags, and never reads their variables. For `verify` and `doctor`, `--workers` is a plain integer.

**Fix.** A coordinator that is given no `--config` fills its flags from their variables. A job's own coordinator must not: it inherits the command's `LOCKSTEP_ADVERTISE`, which has no port. A standby on a machine that also submits jobs has that variable too, so an address with no port gets that of `--listen`. For a command with no forecast, `--workers auto` is its default.

**Test.** `TestAStandbyTakesTheVariablesOfItsFlags` and `TestSettingsForAJobOrAStandbyDoNotStopOtherCommands` in test/cli.
