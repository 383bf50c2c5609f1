# A held-up overwrite still replaced later work

An overwrite replaced an output that was moved into place after it was given, or that was finished while Python took in its tables.

**How it showed.** An independent test of the fixes ran `mv backup out` while a command waited for its input, and finished a job while another call read a slow Arrow stream. Release 08eb69c1 has both bugs too.

**Cause.** Renaming a directory leaves the times of its files alone. And a call counted from the start of its job, which comes after its tables are staged.

**Fix.** A rename changes a directory's ctime but not its mtime. If the location or its `_lockstep` has such a ctime from after the command was given, the command is refused. Python tells the command when it began to take in its tables.

**Open.** The directories above the location are not looked at, so a rename of one of them is not seen. Nor is a rename after which the directory gets a new entry.

**Cost.** A `chmod` of the location while a command starts refuses that command once.

**Test.** `TestAnOverwriteKeepsAnOutputThatWasMovedInAfterItWasGiven` and `test_an_overwrite_that_waits_for_its_table_replaces_no_later_output`. `TestGapAnOverwriteReplacesAnOutputWhoseParentWasMovedIn` shows what is open.
