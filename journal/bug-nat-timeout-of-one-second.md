# Behind `--nat-timeout 1s`, healthy workers were replaced as cut off until the job failed.

**How it showed.** In an independent review, rounds that need 2.5 s took 15 s and more. With `2s` the same job finished in 11 s.

**Cause.** Idle links are kept open by the kernel's keep-alives, whose interval is a whole number of seconds. None can hold a mapping that is dropped after one, and nothing refused the setting.

**Fix.** The lab refuses a timeout of a second or less, and says why.

**Test.** `TestATimeoutThatNoKeepAliveCouldHoldIsRefused` in `internal/lab`.

**Cost.** A job that was never idle for a second used to finish with that setting, and now needs `2s`. Workers behind a real gateway with such a timeout would fare as before.
