# A command that was not recognised left last night's report

`lockstep --overwrite join … --report run.json` and `lockstep jion …` exited with 2, and the report still said `succeeded`.

**Found by** an independent review of the operator's tools.

**Cause.** The error belongs to the root command, which has no `--report`.

**Fix.** Such a line replaces the file if it is a report. It spares any other, since nothing says what the line meant.

**Test.** `TestACommandThatIsNotRecognisedReplacesOnlyAReport`.
