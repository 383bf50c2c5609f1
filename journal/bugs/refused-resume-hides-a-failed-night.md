# A refused resume hid a failed night

If a job had failed before it saved a round, and its resume was refused, the table around it was read without that night, with status 0.

**Found by** an independent review, and an independent test of the operator's tools. No release had the bug.

**Cause.** [A table is read around a refused job](refused-night-blocks-its-table.md), and only the job's last report was asked.

**Fix.** A reader passes over a job only if its first coordinator has refused it. So does `verify`. The location itself is free for another command, as before.

**Not chosen.** To look for a resume in the log would spare a job that had only lost a coordinator. But `verify` reads no log, and the two must agree.

**Cost.** A job that loses a coordinator and is then refused blocks its table, as in 08eb69c1, until its command succeeds or its folder is removed.

**Test.** `TestAFailedJobStillBlocksTheTableAroundItAfterARefusedResume` in `test/endtoend`.
