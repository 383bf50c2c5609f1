# A column that is named like a launcher's variable stops a resume

A program that runs a command and has the string `RUN_ID` is not resumed if its launcher sets that anew, though 08eb69c1 resumes it.

**Found by** an independent test of the second fixes.

**Cause.** Strings in capitals [count as variables](zone-of-a-launcher-or-wrapper-gets-the-old-answer.md) if a step may read some unseen.

**Left open.** Nothing has been tried. We kept that rule, since the other bug is a wrong answer.

**Test.** A script showed it.

**Since then.** [The caller names the run](../the-caller-names-the-run.md), so no other run's command resumes or reports the job. The checks and tests above that compared its surroundings are gone. What changes within one run is [the program's to keep fixed](../../docs/programs.md#what-a-program-must-see-to-itself).
