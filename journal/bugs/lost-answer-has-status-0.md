# `status`, `verify` and `--dry-run` had status 0 when their answer could not be printed

**How it showed.** An independent review sent their output to `/dev/full`. `bench` and `doctor` ignored the error too.

**Cause.** Nothing looked at the errors of printing, except in `status --json`.

**Fix.** A command whose only product is what it prints now fails if that cannot be written, with status 1. `verify` has status 2, since its 1 calls the output wrong.
A closed pipe is treated as before, and a committed job has status 0 whatever becomes of its summary.

**Test.** `TestAnAnswerThatCannotBePrintedIsAFailureButACommittedJoinIsNot` in `test/cli`. It does not run `doctor`.

**Cost.** None.
