# A step's log line was taken for a kill for memory

Under `--launcher`, a step that printed "Out of Memory" shortly before an unrelated death made that count as a kill for memory, and the third failed the job.

**Found by** an independent test of the fixes, with a step that logs an error which it has caught. It also saw that [the earlier fix](launcher-warning-is-a-kill-for-memory.md) no longer matched "gone over memory limit".

**Cause.** A step and the scheduler share one standard error, and the pattern took common words for a scheduler's.

**Fix.** The pattern lists each scheduler's own phrase, such as Slurm's `task 0: Out Of Memory`. We did not mark a step's lines instead, since a Go program writes to the worker's standard error directly.

**Cost.** A step that quotes a scheduler's very phrase is still believed. The phrases were not checked against running schedulers. A kill in other words counts as a death, so the job ends at `--round-timeout`.

**Test.** `TestOnlyLastWordsThatTellOfAKillForMemoryCountAsOne`.
