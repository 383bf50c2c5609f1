# A killed `doctor` blocked its location

What a killed `doctor --scratch OUT` left behind refused every job in `OUT`, even with `--overwrite`.

**Found by.** An independent test of the operator's tools, which closed its terminal.

**Cause.** Of the hidden folders in which tools run their own jobs, a location knew only `_verify-*`. It took `_bench-collectives-*` for another program's files. Reading `doctor` showed a second name: the object `_parts-*`, with which it tries an upload to S3.

**Fix.** Both count as working files. They are not removed, since a `doctor` that was killed looks like one that runs. Handling SIGHUP would not have helped after a SIGKILL.

**Test.** `TestWhatAKilledCheckLeavesDoesNotBlockTheLocation` in `internal/location`.
