# A step that prints fails its job once the reader of the command's output has gone, as `head` does

A Python step that printed failed its job with `BrokenPipeError` once the command's output had no reader.

**Found by.** An independent review of the promises.

**How it showed.** `lockstep run p.py ... 2>&1 | head -1` failed. A program that does not print finishes.

**Cause.** A step's process inherits the command's standard error, and writes to the closed pipe itself. [The fix for the command](closed-pipe-ends-the-command.md) did not cover that.

**Open.** No fix has been tried yet. The step could print through a pipe that the worker drains.

**Test.** [Its script](../../test/known/testdata/slow/printing-step-fails-after-head.py) is expected to fail. `make known` runs it.
