# The standby of a copy told the original's command of success

A command that had lost its store exited with 0, with no output, when its standby finished a copy of the job in another bucket.

**Found by** an independent test of the core. No release had the bug.

**Cause.** A standby that finds another name in the log begins a run of its own, but it kept the command's id, by which it tells of a success.

**Fix.** It drops that too.

**Cost.** If the standby only has another name for the same place, a command without its store says that it cannot tell, as in 08eb69c1.

**Test.** `TestTheStandbyOfACopyIsNotTheOriginalCommands` in `internal/coordinator`.
