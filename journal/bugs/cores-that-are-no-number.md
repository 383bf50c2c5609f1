# `--cores inf` hung the command

**How it showed.** An independent review gave each flag odd values. With `--cores inf` or `--cores NaN` the command waited for its lab and never began the job.

**Cause.** The lab's settings go to its supervisor as JSON, which has no such numbers. The request was never sent, so no answer came.

**Fix.** Both are refused with the lab's other impossible limits.

**Test.** `TestCoresThatAreNoNumberAreRefused` in internal/lab.

**Cost.** None.

**Review.** Other flags had [relatives of this](largest-numbers-overflow.md).
