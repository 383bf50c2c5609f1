# `--overwrite` deleted a user's folder that was named like a check's

An overwrite deleted `_verify-20270109/`, with a user's files in it, and said nothing.

**Found by** an independent test of the fixes. It was a regression.

**Cause.** We had begun to remove [what a killed `verify` leaves](killed-verify-blocks-location.md) with its output. That went by the name alone, and a date is eight hex digits.

**Fix.** That removal is undone. A few kilobytes that stay are the lesser bug.

**Cost.** None.

**Test.** `TestAnOverwriteLeavesAFolderThatIsNamedLikeAChecks` in `internal/location`.
