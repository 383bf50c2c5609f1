# Two commands with `--overwrite` that were both refused, and overlapped, cost an unfinished job its saved rounds

**How it showed.** By reading, and then in a test. The second claimed the location before the first was refused. The first then failed, saying that the location had been given to another job,
and the unfinished job's command was refused because the location held that one. Who found it was not recorded.

**Cause.** A coordinator that ends with an error looks whether it has lost its location, and if so reports that instead. It then stored no report, which is the only sign by which
[later commands pass over a refused job](refused-overwrite-displaces-a-job.md).

**Fix.** A refusal stays a refusal, and its report is stored.

**Test.** `TestAJobKeepsItsRoundsThroughTwoRefusalsThatOverlap` at the root.

**Cost.** A job that is refused just after its location was emptied leaves its report under `_lockstep`, until the next job there has finished.
