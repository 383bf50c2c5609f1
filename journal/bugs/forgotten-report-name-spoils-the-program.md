# `lockstep run --report program.py` wrote its refusal over the program

**How it showed.** An independent tester left the report's name out of `lockstep run --out o --report prog.py`. The command was refused for lack of a program, and the report of that replaced `prog.py`.

**Cause.** A line that is not understood still gets its report, so that no earlier one is taken for it. [The check for inputs](report-empties-an-input.md) could not tell that this file was meant as the program.

**Fix.** Such a line writes only over a file that is empty or begins with `{`, as every report does.

**Test.** `TestALineThatIsNotUnderstoodWritesOnlyOverAnEarlierReport`.

**Cost.** A file with any other contents is left as it was, and the refusal then has no report: `TestGapALineThatIsNotUnderstoodHasNoReportIfItsFileHoldsOtherText`.
