# A row of 24 MiB has no room in 1 GiB

With `--memory 1GiB`, a shuffle can fail on rows of 20 MiB, below the stated 24.

**Found by** an independent review of the promises. It is open, and the fix below is untried.

Promise: P118, docs/join.md:95: with `--memory 1GiB` a row that goes to another worker may have 24 MiB.
Shows: three rows of 21 or 24 MiB, joined with 70 small rows, `--workers 2 --memory 1GiB --plan shuffle`: status 1, "it has a row that is too large (21504 KiB, and there is room for 19554)". It is no timeout.
Control: rows of 18 MiB give status 0, as do those of 24 MiB with `--plan auto`.
Cause: the limit comes from Budget.LargestRow (internal/engine/plan/sizes.go:147, called at internal/engine/run/query.go:186), which gives 19.1 MiB on a machine of 32 cores. It takes the number of matchers, so it may depend on cores (not confirmed). test/PROMISES.md:176 says that no test has the figure.
Fix: budget for 24 MiB, perhaps by fewer matchers, and test the figure.

**Test.** `test/known/testdata/slow/row-of-24-mib-has-no-room-in-1-gib.py` is expected to fail.
