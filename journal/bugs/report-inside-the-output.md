# A report that was asked for inside an output spoilt that output

**How it showed.** An independent review gave `verify --out joined --report joined/check.json`. It called a right output wrong, for the file that it had just made itself.
The file stayed under `_SUCCESS`, and the join's own command was refused from then on. `join` and `run` left such a file too, also for `--events`.

**Cause.** Both files were created before anything had looked at the location.

**Fix.** A command is refused before it writes either file, if that would lie in its output location. `gen` is exempt, as its `--out` is no job's location, and so is a hidden file of `verify --rows-only`.

**Test.** `TestACommandPutsNoFileOfItsOwnInTheOutputLocation` in cmd/lockstep.

**Cost.** That refusal has no report, like one for a report that cannot be written.

**Review.** `--profile`, `report --html` and a file at the location's own path did the same, and are refused too. `TestAPageIsNotWrittenIntoItsJobsLocation` in test/cli has the second.
A name that readers ignore, such as `OUT/_report.json`, is no exception. Before the fix, a join with one was always refused. `verify` gave the right verdict, but once it had
written that report the join's own command was refused. A join with `--profile OUT/_profiles` ran only if its claim happened to come before its first worker.
