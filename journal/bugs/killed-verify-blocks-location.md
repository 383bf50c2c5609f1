# What a killed `verify` left behind made the location refuse every command

**How it showed.** An independent review killed `verify --workers` on a finished output. The join's own command was refused, with `--overwrite` too.

**Cause.** The check keeps its log in `OUT/_verify-*`, which was taken for a user's files.

**Fix.** Such a directory counts as working files.

**Test.** `TestWhatAKilledCheckLeavesDoesNotBlockTheLocation` in `internal/location`.

**Cost.** It is never removed, since its check may be running. Removing it with its output [deleted a user's files](overwrite-deletes-a-dated-verify-folder.md). We thought of letting each check remove the earlier ones, and having those begin again. Two checks at once would then do the work three times, to save some kilobytes.

**Test of what is left.** [killed-verify-leaves-its-log.py](../../test/known/testdata/killed-verify-leaves-its-log.py) is expected to fail.
