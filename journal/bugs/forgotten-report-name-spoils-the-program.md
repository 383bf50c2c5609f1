# `lockstep run --report program.py` wrote its refusal over the program

**How it showed.** An independent tester left the report's name out of `lockstep run --out o --report prog.py`. The command was refused for lack of a program, and the report of that replaced `prog.py`.

**Cause.** A line that is not understood still gets its report, so that no earlier one is taken for it. [The check for inputs](report-empties-an-input.md) could not tell that this file was meant as the program.

**Fix.** Such a line writes only over a file that is empty or begins with `{`, as every report does.

**Test.** `TestALineThatIsNotUnderstoodWritesOnlyOverAnEarlierReport`.

**Second fix.** That rule cost `join` and `sql` their report if its file held other text, though a valid line writes there. `run` has since got a rule for all its lines: it writes only over an earlier report,
since a program may read any file. That covers this bug, so the look at the first byte is deleted. An invalid line now writes its report just where a valid one would:
`TestALineThatIsNotUnderstoodWritesItsReportWhereAValidOneWould`. It replaces a test of the gap that wanted `run` to write over other text, which cannot be told from a program.
