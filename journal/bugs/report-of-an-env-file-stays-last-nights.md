# The report that a file of settings names stayed last night's

After a refusal, a report that only an `--env-file` named still said that the job had succeeded.

**Found by** an independent review of the command.

**Cause.** A flag's bad value, such as an empty `@FILE`, ends the parsing before the file is loaded. A bad line in the file ended its loading too.

**Fix.** The refusal loads the file before it looks for the report's name, and the lines after a bad one are read.

**Test.** `TestARefusedLineWritesTheReportThatItsSettingsName` in `test/cli`.

**A try that failed.** The first fix defined `--env-file` twice in one parser. That panics with status 2, just as a refusal ends, so only the stale report showed it.
