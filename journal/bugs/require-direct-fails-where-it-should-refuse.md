# A job that `--require-direct` should refuse could fail instead, and keep its location

**How it showed.** On a busy machine, 12 of 40 such jobs behind symmetric NAT replaced workers before they ended, and one of them ended with status 1: "workers failed 3 times in round 1".
With `--overwrite`, the command of the finished job in that location was refused from then on. Who found it was not recorded.

**Cause.** When its mesh ends, a worker reports that, as a refusal if no direct link can be had. Its first round, which waits for the mesh, reported the same error as an ordinary failure. The coordinator acted on whichever came first.

**Fix.** The round stops without a report. None of 40 jobs then replaced a worker, and all were refused.

**Test.** `TestARoundLeavesItToItsWorkerToReportTheEndOfTheMesh` in `internal/worker`.

**Cost.** None.
