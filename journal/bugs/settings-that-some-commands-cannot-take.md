# A standby ignores the variables of its flags, and `LOCKSTEP_WORKERS=auto` stops `verify` and `doctor`

A standby ignored `LOCKSTEP_OUT` and its like, and `verify` refused a file of settings that `join` took.

**Found by.** An independent review of the promises.

**How it showed.** The standby said "an empty URL names no store". `verify` could not parse `auto`.

**Cause.** The coordinator parses its own flags, and never reads their variables. For `verify` and `doctor`, `--workers` is a plain integer.

**Open.** No fix has been tried yet.

**Test.** [Its script](../../test/known/testdata/slow/settings-that-some-commands-cannot-take.py) is expected to fail. `make known` runs it.
