# A held-up overwrite still replaced later work

An overwrite replaced an output that was moved into place after it was given, or that was finished while Python took in its tables.

**How it showed.** An independent test of the fixes ran `mv backup out` while a command waited for its input, and finished a job while another call read a slow Arrow stream. Release 08eb69c1 has both bugs too.

**Cause.** Renaming a directory leaves the times of its files alone. And a call counted from the start of its job, which comes after its tables are staged.

**Fix.** A rename changes a directory's ctime but not its mtime. If the location or its `_lockstep` has such a ctime from after the command was given, the command is refused. Python tells the command when it began to take in its tables.

**Second fix.** Times missed the rename of a directory above the location, and one after which the location got a new entry. The command now notes the location's inode as it is given. If another directory is there when it claims, all of that one's jobs count as later.

We weighed looking at the times of the directories above. An `rsync` that sets a parent's time would have refused the job.

**Cost.** A file system that gives the directory a new inode while a command starts refuses that command once. [So did a `chmod`](backup-refuses-an-overwrite.md).

**Test.** `TestAnOverwriteKeepsAnOutputThatWasMovedInAfterItWasGiven` and `test_an_overwrite_that_waits_for_its_table_replaces_no_later_output`. For the second fix, `TestAnOverwriteKeepsAnOutputWhoseParentWasMovedIn` and `test_an_overwrite_replaces_no_output_that_is_moved_in_and_then_gets_an_entry`.
