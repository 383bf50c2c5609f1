# One dash left last night's report

After `-how` for `--how` the command exited with 2, and its report still said that it had succeeded.

**Found by** an independent test of the operator's tools. `08eb69c1` has it too.

**Cause.** The lenient parser that looks for `--report` took the letter h for a call for help, and stopped.

**Fix.** It has a help flag of its own. Words such as `---how`, which stopped it too, are left out.

**Test.** `TestNoMistypedFlagLeavesAnEarlierReport`.
