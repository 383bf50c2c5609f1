# `lockstep deploy` packed a function for any `--python-version`

**How it showed.** An independent review read the code. pip takes `313` and `3.13.1`, which name no runtime, and Lambda is told the runtime only after the function's code has been replaced. `3.10` names one on which no step can start.

**Cause.** The value went to pip and to Lambda as it was given.

**Fix.** Before anything is installed or replaced, it must have the form `3.13`, and be at least 3.12. We first let 3.11 pass, since it ran under Lambda's emulator. But that ran on our own glibc, and Lambda's runtime for 3.11 has 2.26, where pyarrow's wheels need 2.28.

**Test.** `TestOnlyAVersionOfPythonThatCanRunAProgramIsPacked` in `internal/platform/deploy`.

**Cost.** None. Whether Lambda has a runtime of that version yet is not asked.
