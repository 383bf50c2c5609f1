# `run --max-cost` failed if a Go program's forecast had nested notes

A map or a struct in a forecast's notes failed `lockstep run`, since the command had begun to ask the program for its forecast.

**Found by.** An independent test of the operator's tools. No release had this bug.

**Cause.** The reply held the notes as a map to `any`, and `value.Decode` refuses what an interface would not keep. Two fixes that were each right met here. The test of the first had only a number for a note.

**Fix.** The notes travel as JSON, which is their form in the report too.

**Cost.** None.

**Test.** `TestRunUsesEveryFieldOfAGoProgram` in test/cli.
