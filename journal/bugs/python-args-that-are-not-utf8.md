# A Python program's arguments were changed if they were not UTF-8

**How it showed.** An independent review gave a Latin-1 name as `--args`. The step got U+FFFD, and a command with another such name was reported as finished.

**Cause.** The text was a JSON string, in the job's identity and on its way to the step.

**Fix.** It is escaped in the first, and sent as bytes to the step, which has them as `sys.argv` would.

**Test.** `test_arguments_need_not_be_utf8`.

**Cost.** None.
