# A step that prints fails its job once the reader of the command's output has gone, as `head` does

A Python step that printed failed its job with `BrokenPipeError` once the command's output had no reader.

**Found by.** An independent review of the promises.

**How it showed.** `lockstep run p.py ... 2>&1 | head -1` failed. A program that does not print finishes.

**Cause.** Steps print to a pipe that the command copies to its own output. At the first error, that copy ended and closed the pipe.

**Fix.** The writer of the command's progress drops such errors.

**A wrong guess.** We believed that a step inherits the command's descriptor, and first built a relay for that in the lab. The test still failed, since there was one already.

**Cost.** None.

**Test.** `test_a_step_and_its_tools_can_print_when_nobody_reads_that`.
