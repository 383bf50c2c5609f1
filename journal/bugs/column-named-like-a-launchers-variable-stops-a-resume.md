# A column that is named like a launcher's variable stops a resume

A program that runs a command and has the string `RUN_ID` is not resumed if its launcher sets that anew, though 08eb69c1 resumes it.

**Found by** an independent test of the second fixes.

**Cause.** Strings in capitals [count as variables](zone-of-a-launcher-or-wrapper-gets-the-old-answer.md) if a step may read some unseen.

**Open.** Nothing has been tried. We kept that rule, since the other bug is a wrong answer.

**Test.** [Its script](../../test/known/testdata/slow/column-named-like-a-launchers-variable-stops-a-resume.py) is expected to fail.
