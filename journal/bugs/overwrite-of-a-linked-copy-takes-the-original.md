# An overwrite of a linked copy took the original's location

A job in a directory of symbolic links to another output wrote its claim into that output, which then counted as failed.

**How it showed.** An independent test of the operator's tools ran `ln -s night/* view/`, and a job with `--out view --overwrite`. It failed after all its work, and the command of `night` was refused from then on.

**Cause.** Removals looked for a linked `_lockstep`, and writes did not.

**Fix.** A directory writes no object through a link at or below `_lockstep`. The job's first write is one of those, so it is refused before it has changed anything.

**Cost.** An `lstat` for each directory of a key. A job whose `_lockstep` was linked elsewhere on purpose is refused too.

**Test.** `TestAJobInALinkedCopyLeavesTheOriginalAlone` in `internal/location`.
