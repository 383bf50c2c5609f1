# `make fuzz` could fail with nothing wrong, just as a target's time ran out

**How it showed.** Our own test `FuzzGrids` once ended with `context deadline exceeded` at its time limit, and saved no input. With `-fuzztime 200ms` on a busy machine, it did so in 2 runs of 400.

**Cause.** It is a race in Go's `internal/fuzz`, at 1.26. The coordinator wakes when its deadline has passed, and lets that error go only if the workers' context, a child of its own, already has it too.
No input is slow: one that takes 10 s is reported otherwise, and saved.

**Fix.** `make fuzz` passes over a failure whose whole text is that line. The same race would hide the report of a failing input that was being minimized, though Go still saves it, so the target fails if a file is new among its inputs.

**Test.** `TestMakeFuzzPassesOverATimeLimitAndNothingElse`.

**Cost.** A target's progress is printed once it has ended.
