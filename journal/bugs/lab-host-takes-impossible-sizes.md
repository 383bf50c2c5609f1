# `lab-host` accepted `--memory 0` and `--workers -1`

**How it showed.** It did not refuse them, as `join` does. Who found it was not recorded.

**Cause.** Nothing checked its own flags, and the lab takes a memory of zero for the default.

**Fix.** `--memory`, `--workers` and `--host-count` must be above 0.

**Test.** `TestALabHostWithoutMemoryOrWorkersIsRefused`.

**Cost.** None.
