# verify ended with status 1, which calls the output wrong, when its report could not be created

**How it showed.** An independent review gave it `--report /dev/full`.

**Cause.** A refusal that may pass has the status of a failure, and this one came before the code that keeps `verify` from that status.

**Fix.** For `verify` it is an output that could not be checked, with status 2.

**Test.** `TestVerifyDoesNotBlameAnOutputForItsOwnReport` in cmd/lockstep.

**Cost.** None.
